//! A node's file of chunks and weights, written sequentially with O_DIRECT from a huge-page buffer and synced in groups.
//!
//! Every round starts at offset 0, which bounds the disk space. Nothing reads the file.

use std::fs::File;
use std::io::{Seek, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::Result;
use memmap2::{Advice, MmapMut};

use crate::frame::{HEADER_BYTES, Header};
use crate::meter::{Phase, charge_phase};

const BUFFER_BYTES: usize = 4 << 20;
const BLOCK_BYTES: usize = 4096;
/// Exceeds the 500 MB that a node writes in a round.
const RECYCLED_FILE_BYTES: usize = 512 << 20;

pub fn get_segment_path(directory: &Path, node_index: usize) -> PathBuf {
    directory.join(format!("segment-{node_index}"))
}

pub struct SegmentWriter {
    file: File,
    buffer: MmapMut,
    length: usize,
}

impl SegmentWriter {
    pub fn create_file(directory: &Path, node_index: usize, is_recycled: bool) -> Result<Self> {
        let path = get_segment_path(directory, node_index);
        let mut file = File::options().write(true).create_new(true).custom_flags(libc::O_DIRECT).open(path)?;
        let mut buffer = MmapMut::map_anon(BUFFER_BYTES)?;
        buffer.advise(Advice::HugePage)?;
        buffer.fill(u8::MAX);
        if is_recycled {
            (0..RECYCLED_FILE_BYTES / BUFFER_BYTES).try_for_each(|_| file.write_all(&buffer))?;
            file.rewind()?;
        }
        file.sync_all()?;
        File::open(directory)?.sync_all()?;
        Ok(Self { file, buffer, length: 0 })
    }

    /// The record is durable after the next [`Self::sync_records`].
    pub fn append_record(&mut self, header: Header, payload: &[u8]) -> Result<()> {
        if self.length + HEADER_BYTES + payload.len() > BUFFER_BYTES {
            self.write_buffer()?;
        }
        for part in [bytemuck::bytes_of(&header), payload] {
            self.buffer[self.length..][..part.len()].copy_from_slice(part);
            self.length += part.len();
        }
        charge_phase(Phase::Disk);
        Ok(())
    }

    fn write_buffer(&mut self) -> Result<()> {
        let padded_length = self.length.next_multiple_of(BLOCK_BYTES);
        self.buffer[std::mem::take(&mut self.length)..padded_length].fill(0);
        Ok(self.file.write_all(&self.buffer[..padded_length])?)
    }

    pub fn sync_records(&mut self) -> Result<()> {
        self.write_buffer()?;
        self.file.sync_data()?;
        charge_phase(Phase::Disk);
        Ok(())
    }

    pub fn rewind_file(&mut self) -> Result<()> {
        Ok(self.file.rewind()?)
    }
}
