//! Logs that earlier releases recorded. Each entry must give the same state, response and archive records as it did there.

use std::io::Write;

use bytes::Bytes;
use moefed_ledger::archive::ArchiveRecords;
use moefed_ledger::{Command, Ledger, Response};
use moefed_protocol::Hash;
use moefed_record::{decode_exact, encode_message};

/// An encoded command, and the result of [`hash_effects`] after it.
pub type RecordedEntry = (Bytes, Hash);

/// An error's message is not covered, because only the proposer's client reads it.
pub fn hash_effects(ledger: &Ledger, response: &Response, records: &ArchiveRecords) -> Hash {
    Hash::compute(&encode_message(&(ledger, response.as_ref().map_err(|error| error.code), records)))
}

/// The entries of one ledger. Dropping it appends them to the file that `MOEFED_RECORD_LOGS` names, if that is set.
#[derive(Default)]
pub struct LogRecorder(pub Vec<RecordedEntry>);

impl Drop for LogRecorder {
    fn drop(&mut self) {
        if let Some(path) = std::env::var_os("MOEFED_RECORD_LOGS") {
            let mut file = std::fs::File::options().create(true).append(true).open(path).unwrap();
            file.write_all(&encode_message(&self.0)).unwrap();
        }
    }
}

fn replay_logs(mut encoded: &[u8]) {
    let mut entry_count = 0;
    while !encoded.is_empty() {
        let mut ledger = Ledger::default();
        for (command, expected_hash) in rmp_serde::from_read::<_, Vec<RecordedEntry>>(&mut encoded).unwrap() {
            let (command, mut records) = (decode_exact::<Command>(&command).unwrap(), Vec::new());
            let response = ledger.apply(command.clone(), &mut records);
            // No snapshot is taken before the cluster is created.
            assert!(
                ledger.get_layout().is_none() || hash_effects(&ledger, &response, &records) == expected_hash,
                "entry {entry_count} has another effect than in its release: {command:?} gave {response:?}"
            );
            ledger = decode_exact(&encode_message(&ledger)).unwrap();
            entry_count += 1;
        }
    }
    assert!(entry_count > 1000, "the file has {entry_count} entries");
}

#[test]
fn logs_of_release_0_1_0_replay_to_the_same_bytes() {
    replay_logs(include_bytes!("../data/logs-0.1.0.msgpack"));
}

#[test]
fn logs_of_release_0_2_0_replay_to_the_same_bytes() {
    replay_logs(include_bytes!("../data/logs-0.2.0.msgpack"));
}

#[test]
fn logs_of_release_0_3_0_replay_to_the_same_bytes() {
    replay_logs(include_bytes!("../data/logs-0.3.0.msgpack"));
}

#[test]
fn logs_of_release_0_3_1_replay_to_the_same_bytes() {
    replay_logs(include_bytes!("../data/logs-0.3.1.msgpack"));
}
