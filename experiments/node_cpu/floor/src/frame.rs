//! The wire format: a fixed-size header and a payload.

use bytemuck::{Pod, Zeroable};

pub const HEADER_BYTES: usize = size_of::<Header>();
/// Exceeds a header with the raw encoding of the largest stripe.
pub const MAX_FRAME_BYTES: usize = 256 << 10;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Pod, Zeroable)]
#[repr(transparent)]
pub struct Kind(u32);

impl Kind {
    /// A chunk, from a site to the stripe's leader.
    pub const UPLOAD: Self = Self(1);
    /// A chunk, from the leader to a follower.
    pub const REPLICATE: Self = Self(2);
    /// From a follower to the leader when a chunk is durable, and from the leader to the site when a majority is.
    pub const ACKNOWLEDGE: Self = Self(3);
    /// A request for weights, or its response. `argument` is 1 if the site holds the stripe's previous weights.
    pub const DOWNLOAD: Self = Self(4);
    /// A request to merge once `argument` chunks of the round have arrived. The response holds the new weights' hashes.
    pub const CLOSE: Self = Self(5);
    /// A request for the node's usage since the previous request. The response is JSON.
    pub const USAGE: Self = Self(6);
}

#[derive(Clone, Copy, Debug, Default, Pod, Zeroable)]
#[repr(C)]
pub struct Header {
    pub kind: Kind,
    pub payload_bytes: u32,
    pub round: u32,
    pub site: u32,
    pub stripe: u32,
    pub argument: u32,
    /// The BLAKE3 hash of a chunk.
    pub hash: [u8; 32],
}

/// The plaintext of the frame that a connection is receiving.
#[derive(Default)]
pub struct FrameBuffer {
    bytes: Vec<u8>,
    length: usize,
}

impl FrameBuffer {
    pub fn new() -> Self {
        Self { bytes: vec![0; MAX_FRAME_BYTES], length: 0 }
    }

    fn parse_header(&self) -> Header {
        bytemuck::pod_read_unaligned(&self.bytes[..HEADER_BYTES])
    }

    /// Returns the bytes that complete the header or, once that is complete, the frame.
    pub fn count_missing_bytes(&self) -> usize {
        let payload_bytes = if self.length < HEADER_BYTES { 0 } else { self.parse_header().payload_bytes as usize };
        HEADER_BYTES + payload_bytes - self.length
    }

    pub fn get_unfilled_bytes(&mut self) -> &mut [u8] {
        &mut self.bytes[self.length..]
    }

    pub fn advance_length(&mut self, byte_count: usize) {
        self.length += byte_count;
    }

    /// Returns the frame and empties the buffer, if the frame is complete.
    pub fn take_frame(&mut self) -> Option<(Header, &[u8])> {
        let length = (self.count_missing_bytes() == 0).then(|| std::mem::take(&mut self.length))?;
        Some((self.parse_header(), &self.bytes[HEADER_BYTES..length]))
    }
}
