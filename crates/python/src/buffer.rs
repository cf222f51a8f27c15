//! The memory of a NumPy array, which the client's threads access without the GIL.
//!
//! The buffer export keeps the array alive and unresized. The Python layer guarantees the rest: an array that is
//! written is not yet visible to the caller, and the caller does not modify an array while it is submitted.

use std::sync::Arc;

use moefed_checkpoint::{CheckpointError, Storage};
use parking_lot::RwLock;
use pyo3::buffer::PyBuffer;
use pyo3::prelude::*;

use crate::error::InvalidInputError;

pub struct ArrayBuffer(PyBuffer<u8>);

impl ArrayBuffer {
    /// `array` must be a contiguous array of `expected_bytes` bytes.
    pub fn export(array: &Bound<'_, PyAny>, expected_bytes: u64) -> PyResult<Self> {
        let buffer = PyBuffer::<u8>::get(array)?;
        if !buffer.is_c_contiguous() || buffer.len_bytes() as u64 != expected_bytes {
            return Err(InvalidInputError::new_err(format!("expected a contiguous buffer of {expected_bytes} bytes")));
        }
        Ok(Self(buffer))
    }

    fn get_pointer(&self, offset: usize, length: usize) -> *mut u8 {
        assert!(
            offset.checked_add(length).is_some_and(|end| end <= self.0.len_bytes()),
            "the range exceeds the buffer"
        );
        self.0.buf_ptr().cast::<u8>().wrapping_add(offset)
    }

    /// Concurrent calls must write disjoint ranges.
    pub fn write_bytes(&self, offset: usize, bytes: &[u8]) {
        assert!(!self.0.readonly(), "the buffer is read-only");
        // SAFETY: the range lies within a writable buffer that nothing else accesses (see the module's comment).
        unsafe { self.get_pointer(offset, bytes.len()).copy_from_nonoverlapping(bytes.as_ptr(), bytes.len()) }
    }
}

/// Lets the client's threads read the caller's arrays until it is dropped. Cancelling a call does not stop its blocking
/// tasks, which would otherwise read arrays that the caller is again free to modify.
pub struct ReadScope<'py> {
    py: Python<'py>,
    is_open: Arc<RwLock<bool>>,
}

struct ScopedBuffer {
    buffer: ArrayBuffer,
    is_open: Arc<RwLock<bool>>,
}

impl<'py> ReadScope<'py> {
    pub fn new(py: Python<'py>) -> Self {
        Self { py, is_open: Arc::new(RwLock::new(true)) }
    }

    pub fn create_storage(&self, buffer: ArrayBuffer) -> Arc<dyn Storage> {
        Arc::new(ScopedBuffer { buffer, is_open: self.is_open.clone() })
    }
}

impl Drop for ReadScope<'_> {
    /// Waits for the reads in progress, each of which copies at most one stripe.
    fn drop(&mut self) {
        let is_open = &self.is_open;
        self.py.detach(|| *is_open.write() = false);
    }
}

impl Storage for ScopedBuffer {
    fn read_bytes(&self, offset: u64, output: &mut [u8]) -> Result<(), CheckpointError> {
        let is_open = self.is_open.read();
        if !*is_open {
            return Err(CheckpointError::Cancelled);
        }
        let pointer = self.buffer.get_pointer(offset as usize, output.len());
        // SAFETY: the range lies within a buffer that nothing writes while the scope is open.
        unsafe { pointer.copy_to_nonoverlapping(output.as_mut_ptr(), output.len()) }
        Ok(())
    }
}
