//! The contents of a simulated file: what a read sees, what is durable, and the changes between the two.

use super::Simulation;

/// The unit in which a write is torn.
const SECTOR_BYTES: usize = 512;

#[derive(Clone)]
pub(super) enum FileChange {
    Write { offset: usize, data: Vec<u8> },
    SetLength(usize),
}

impl FileChange {
    fn apply_to(&self, contents: &mut Vec<u8>) {
        match self {
            Self::Write { offset, data } => write_bytes(contents, *offset, data),
            Self::SetLength(length) => contents.resize(*length, 0),
        }
    }
}

fn write_bytes(contents: &mut Vec<u8>, offset: usize, data: &[u8]) {
    contents.resize(contents.len().max(offset), 0);
    let (overwritten, appended) = data.split_at(data.len().min(contents.len() - offset));
    contents[offset..][..overwritten.len()].copy_from_slice(overwritten);
    contents.extend_from_slice(appended);
}

#[derive(Clone, Default)]
pub(super) struct FileContents {
    pub visible: Vec<u8>,
    pub durable: Vec<u8>,
    unsynced_changes: Vec<FileChange>,
}

impl FileContents {
    pub fn apply_change(&mut self, change: FileChange) {
        change.apply_to(&mut self.visible);
        self.unsynced_changes.push(change);
    }

    pub fn sync(&mut self) {
        self.unsynced_changes.drain(..).for_each(|change| change.apply_to(&mut self.durable));
    }

    /// Each unsynced change is independently lost, kept, or kept in a random subset of its sectors.
    pub fn lose_unsynced_changes(&mut self, simulation: &Simulation) {
        if self.unsynced_changes.is_empty() {
            return;
        }
        for change in self.unsynced_changes.drain(..) {
            match (simulation.choose_index(3), &change) {
                (0, _) => {}
                (1, FileChange::Write { offset, data }) => {
                    let (mut start, end) = (*offset, offset + data.len());
                    while start < end {
                        let sector_end = end.min((start + 1).next_multiple_of(SECTOR_BYTES));
                        if simulation.choose_bool(0.7) {
                            write_bytes(&mut self.durable, start, &data[start - offset..sector_end - offset]);
                        }
                        start = sector_end;
                    }
                }
                _ => change.apply_to(&mut self.durable),
            }
        }
        self.visible.clone_from(&self.durable);
    }

    pub fn flip_bit(&mut self, offset: usize, bit_index: usize) {
        for byte in [self.visible.get_mut(offset), self.durable.get_mut(offset)].into_iter().flatten() {
            *byte ^= 1 << bit_index;
        }
    }
}
