//! The log on disk: numbered segment files, each a sequence of frames.
//!
//! A frame is `length (u32) | complement of length (u32) | record`, and is one group commit. A frame is written only
//! after its predecessor is durable, so only the last frame of the last segment can be torn. Any other unreadable
//! frame is corruption. Every frame repeats the hard state, so old segments can be deleted without being rewritten.

use std::collections::VecDeque;
use std::sync::Arc;

use moefed_platform::{File, OpenMode};
use moefed_record::{RecordError, decode_record, encode_record, narrow_length};
use openraft::LogIdOptionExt;
use serde::{Deserialize, Serialize};

use super::disk::{Directory, wrap_sync_error};
use super::log_state::{Change, HardState, LogState};
use crate::{ConsensusConfig, ConsensusError};

const FORMAT_VERSION: u32 = 1;
const SEGMENT_PREFIX: &str = "log-";
const HEADER_BYTES: usize = 8;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Owner {
    cluster_id: String,
    node_id: u32,
}

#[derive(Serialize, Deserialize)]
struct Frame {
    owner: Owner,
    /// The frame's position, which tells it from a copy of a frame inside a command or from a misdirected write.
    segment_number: u64,
    offset: u64,
    hard_state: HardState,
    changes: Vec<Change>,
}

#[derive(Default)]
struct Segment {
    number: u64,
    length: u64,
    /// One more than the highest log index that the segment has ever held.
    end_index: u64,
}

impl Segment {
    fn get_name(&self) -> String {
        format!("{SEGMENT_PREFIX}{:012}", self.number)
    }

    fn add_frame(&mut self, frame: &Frame, frame_bytes: usize) {
        self.length += frame_bytes as u64;
        for change in &frame.changes {
            if let Change::Append(entry) = change {
                self.end_index = self.end_index.max(entry.log_id.index + 1);
            }
        }
    }

    /// Returns the frame at `offset` of the segment's `contents` with its size, or `None` if there is no valid one.
    fn decode_frame(&self, contents: &[u8], offset: usize) -> Result<Option<(Frame, usize)>, RecordError> {
        let Some((header, remainder)) = contents[offset..].split_first_chunk::<HEADER_BYTES>() else { return Ok(None) };
        let header = u64::from_le_bytes(*header);
        let (length, complement) = (header as u32, (header >> 32) as u32);
        let Some(record) = remainder.get(..length as usize).filter(|_| complement == !length) else { return Ok(None) };
        match decode_record::<Frame>(FORMAT_VERSION, record) {
            Ok(frame) if (frame.segment_number, frame.offset) == (self.number, offset as u64) => {
                Ok(Some((frame, HEADER_BYTES + record.len())))
            }
            Ok(_) | Err(RecordError::Corrupt) => Ok(None),
            Err(error) => Err(error),
        }
    }
}

fn encode_frame(frame: &Frame) -> Vec<u8> {
    let record = encode_record(FORMAT_VERSION, frame);
    let length = narrow_length(record.len());
    [&length.to_le_bytes()[..], &(!length).to_le_bytes(), &record].concat()
}

pub(super) struct SegmentWriter {
    directory: Directory,
    owner: Owner,
    segment_bytes: u64,
    segments: VecDeque<Segment>,
    last_file: Option<Arc<dyn File>>,
}

impl SegmentWriter {
    /// Replays the segments and cuts off a torn frame. All that it returns is durable.
    pub fn load(directory: Directory, config: &ConsensusConfig) -> Result<(Self, LogState), ConsensusError> {
        let numbers = directory.list_numbers(SEGMENT_PREFIX)?;
        let mut writer = Self {
            directory,
            owner: Owner { cluster_id: config.cluster_id.clone(), node_id: config.node_id },
            segment_bytes: config.tuning.segment_bytes,
            segments: VecDeque::new(),
            last_file: None,
        };
        let mut state = LogState::default();
        for number in &numbers {
            let segment = writer.replay_segment(*number, Some(number) == numbers.last(), &mut state)?;
            writer.segments.push_back(segment);
        }
        state.remove_purged_entries();
        if let Some(segment) = writer.segments.back() {
            let name = segment.get_name();
            let file = writer.directory.open_file(&name, OpenMode::Existing);
            let file = file.and_then(|file| file.set_length(segment.length).and_then(|()| file.sync()).map(|()| file));
            writer.last_file = Some(file.map_err(|source| writer.directory.describe_io_error(&name, source))?);
        }
        Ok((writer, state))
    }

    fn replay_segment(&self, number: u64, is_last: bool, state: &mut LogState) -> Result<Segment, ConsensusError> {
        let mut segment = Segment { number, ..Segment::default() };
        let name = segment.get_name();
        let describe_error = |source| self.directory.describe_format_error(&name, source);
        let contents = self.directory.read_raft_file(&name)?;
        while let Some((frame, frame_bytes)) =
            segment.decode_frame(&contents, segment.length as usize).map_err(describe_error)?
        {
            if frame.owner != self.owner {
                let (actual, expected) = (frame.owner, &self.owner);
                return Err(ConsensusError::InvalidConfig(format!(
                    "the ledger directory belongs to node {} of cluster {}, but this is node {} of cluster {}",
                    actual.node_id, actual.cluster_id, expected.node_id, expected.cluster_id
                )));
            }
            segment.add_frame(&frame, frame_bytes);
            state.hard_state = frame.hard_state;
            frame.changes.into_iter().for_each(|change| state.apply_change(change));
        }
        let mut unread_offsets = segment.length as usize..contents.len();
        let is_intact = match is_last {
            true => unread_offsets.all(|offset| matches!(segment.decode_frame(&contents, offset), Ok(None))),
            false => unread_offsets.is_empty() && segment.length > 0,
        };
        if is_intact { Ok(segment) } else { Err(describe_error(RecordError::Corrupt)) }
    }

    pub fn get_file_bytes(&self) -> u64 {
        self.segments.iter().map(|segment| segment.length).sum()
    }

    /// Writes one frame durably.
    pub async fn write_frame(&mut self, hard_state: HardState, changes: Vec<Change>) {
        if self.segments.back().is_none_or(|segment| segment.length >= self.segment_bytes) {
            self.create_segment().await;
        }
        let file = self.last_file.clone().expect("a segment exists");
        let segment = self.segments.back_mut().expect("a segment exists");
        let offset = segment.length;
        let frame = Frame { owner: self.owner.clone(), segment_number: segment.number, offset, hard_state, changes };
        let encoded = encode_frame(&frame);
        segment.add_frame(&frame, encoded.len());
        let write = move || file.write_all_at(&encoded, offset).and_then(|()| file.sync().map_err(wrap_sync_error));
        self.directory.retry_while_full(write).await;
        self.remove_segments_below(frame.hard_state.purged.next_index());
    }

    async fn create_segment(&mut self) {
        let segment = Segment { number: self.segments.back().map_or(0, |last| last.number + 1), ..Segment::default() };
        let (directory, name) = (self.directory.clone(), segment.get_name());
        let create = move || {
            let file = directory.open_file(&name, OpenMode::Create)?;
            directory.sync().map_err(wrap_sync_error)?;
            Ok(file)
        };
        self.last_file = Some(self.directory.retry_while_full(create).await);
        self.segments.push_back(segment);
    }

    /// Deletes in the background, because an unlink can wait for the file system's journal. A segment that reappears
    /// after a crash holds purged entries only.
    fn remove_segments_below(&mut self, first_index: u64) {
        while self.segments.len() > 1 && self.segments[0].end_index <= first_index {
            let (directory, name) = (self.directory.clone(), self.segments[0].get_name());
            self.segments.pop_front();
            moefed_platform::process::spawn(moefed_platform::process::run_blocking(move || {
                if let Err(error) = directory.remove_file(&name) {
                    tracing::warn!(name, %error, "cannot delete a purged log segment");
                }
            }));
        }
    }
}
