//! One stripe's weights in a shared buffer, which the cache, the store and the merge all use without a copy.

use std::ops::Deref;

use bytes::Bytes;

/// A read from the store pads its buffer by up to 8 KiB. Shorter data is copied, so that the cache does not hold that.
const MIN_SHARED_BYTES: usize = 64 << 10;

/// Invariant: the bytes are aligned for `f32`, and their length is a multiple of its size.
#[derive(Clone)]
pub struct Weights(Bytes);

struct WeightsOwner(Vec<f32>);

impl AsRef<[u8]> for WeightsOwner {
    fn as_ref(&self) -> &[u8] {
        bytemuck::cast_slice(&self.0)
    }
}

impl Weights {
    pub fn from_values(values: Vec<f32>) -> Self {
        Self(Bytes::from_owner(WeightsOwner(values)))
    }

    /// Takes the bytes of a blob. They are copied if they are short or not aligned.
    pub fn from_blob(data: Bytes) -> Self {
        if data.len() >= MIN_SHARED_BYTES && bytemuck::try_cast_slice::<u8, f32>(&data).is_ok() {
            return Self(data);
        }
        Self::from_values(bytemuck::pod_collect_to_vec(&data))
    }

    /// Takes the result of an earlier [`Self::into_bytes`].
    pub fn from_aligned_bytes(data: Bytes) -> Self {
        Self(data)
    }

    pub fn into_bytes(self) -> Bytes {
        self.0
    }
}

impl Deref for Weights {
    type Target = [f32];

    fn deref(&self) -> &[f32] {
        bytemuck::cast_slice(&self.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blob_is_shared_if_it_is_aligned_and_copied_otherwise() {
        let expected: Vec<f32> = (0..MIN_SHARED_BYTES / 4).map(|index| index as f32).collect();
        let aligned = Weights::from_values(expected.clone()).into_bytes();
        assert_eq!(Weights::from_blob(aligned.clone()).into_bytes().as_ptr(), aligned.as_ptr());
        for offset in 0..4 {
            let padded = Bytes::from([&[0; 4][..offset], &aligned].concat());
            assert_eq!(*Weights::from_blob(padded.slice(offset..)), expected);
        }
    }
}
