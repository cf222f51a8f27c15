//! Memory that is aligned for direct I/O.

use std::io;
use std::ops::Range;

use bytes::Bytes;
use memmap2::MmapMut;
use moefed_platform::File;
use moefed_platform::file_system::BLOCK_BYTES;

/// The buffer from which a writer writes its batches. It is reused, because writing to memory that was never touched
/// is several times slower.
///
/// It asks for huge pages. Direct I/O passes each physically contiguous range to the disk as one segment, and 1,024
/// segments for 4 MiB halve the throughput of a virtual disk (journal/node-efficiency.md).
#[derive(Default)]
pub(crate) struct BatchBuffer(Option<MmapMut>);

impl BatchBuffer {
    /// Returns `byte_count` aligned bytes with unspecified contents.
    pub fn get_slice(&mut self, byte_count: usize) -> io::Result<&mut [u8]> {
        let mapping = match self.0.take().filter(|mapping| mapping.len() >= byte_count) {
            Some(mapping) => mapping,
            None => map_huge_pages(byte_count.next_power_of_two())?,
        };
        Ok(&mut self.0.insert(mapping)[..byte_count])
    }
}

fn map_huge_pages(byte_count: usize) -> io::Result<MmapMut> {
    let mapping = MmapMut::map_anon(byte_count)?;
    // A kernel without transparent huge pages refuses the advice, and the mapping works without it.
    #[cfg(target_os = "linux")]
    let _ = mapping.advise(memmap2::Advice::HugePage);
    Ok(mapping)
}

/// Returns a zeroed heap allocation, and a range of `byte_count` aligned bytes within it.
pub(crate) fn allocate_blocks(byte_count: usize) -> (Vec<u8>, Range<usize>) {
    let allocation = vec![0; byte_count + BLOCK_BYTES];
    let address = allocation.as_ptr().addr();
    let start = address.next_multiple_of(BLOCK_BYTES) - address;
    (allocation, start..start + byte_count)
}

/// Reads `byte_count` bytes at `offset`. Both are multiples of the block size.
pub(crate) fn read_blocks(file: &dyn File, offset: u64, byte_count: usize) -> io::Result<Bytes> {
    let (mut allocation, range) = allocate_blocks(byte_count);
    file.read_exact_at(&mut allocation[range.clone()], offset)?;
    Ok(Bytes::from(allocation).slice(range))
}
