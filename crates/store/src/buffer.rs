//! Memory that is aligned for direct I/O.

use std::io;
use std::ops::Range;

use bytes::Bytes;
use moefed_platform::File;
use moefed_platform::file_system::BLOCK_BYTES;

#[derive(Default)]
pub(crate) struct AlignedBuffer(Vec<u8>);

impl AlignedBuffer {
    /// Returns `byte_count` aligned bytes with unspecified contents. The allocation is reused if it is large enough.
    pub fn get_slice(&mut self, byte_count: usize) -> &mut [u8] {
        if self.0.len() < byte_count + BLOCK_BYTES {
            self.0 = vec![0; byte_count + BLOCK_BYTES];
        }
        let range = self.get_range(byte_count);
        &mut self.0[range]
    }

    fn get_range(&self, byte_count: usize) -> Range<usize> {
        let address = self.0.as_ptr().addr();
        let start = address.next_multiple_of(BLOCK_BYTES) - address;
        start..start + byte_count
    }
}

/// Reads `byte_count` bytes at `offset`. Both are multiples of the block size.
pub(crate) fn read_blocks(file: &dyn File, offset: u64, byte_count: usize) -> io::Result<Bytes> {
    let mut buffer = AlignedBuffer::default();
    file.read_exact_at(buffer.get_slice(byte_count), offset)?;
    let range = buffer.get_range(byte_count);
    Ok(Bytes::from(buffer.0).slice(range))
}
