//! Seeded damage to a segment file. Every intact record is recovered, and no read returns wrong bytes.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use moefed_fuzzing::{Mutator, run_mutants};
use moefed_platform::FileSystem;
use moefed_platform::file_system::BLOCK_BYTES;
use moefed_platform::simulation::{SimulatedDisk, run_simulation};
use moefed_protocol::{Hash, StripeIndex};
use moefed_store::{BlobKey, Store, StoreOptions};

const DIRECTORY: &str = "/store";
const BLOB_COUNT: usize = 4;
/// Every record of [`build_data`] has this length.
const RECORD_BYTES: usize = 2 * BLOCK_BYTES;

fn build_key(index: usize) -> BlobKey {
    BlobKey::Weights { stripe: StripeIndex(index as u32), hash: Hash::default() }
}

fn build_data(index: usize) -> Bytes {
    (0..BLOCK_BYTES + 500 * index).map(|offset| (offset * (index + 1)) as u8).collect()
}

async fn open_store(disk: &Arc<SimulatedDisk>) -> Store {
    Store::open(disk.clone(), DIRECTORY.into(), StoreOptions::default()).await.unwrap()
}

/// Returns the path and the contents of a segment that holds all blobs in order.
fn create_segment(is_sealed: bool) -> (PathBuf, Vec<u8>) {
    run_simulation(0, async |simulation| {
        let disk = simulation.create_disk();
        let (process, process_disk) = (simulation.start_process("node"), disk.clone());
        let put_blobs = async move {
            let store = open_store(&process_disk).await;
            for index in 0..BLOB_COUNT {
                store.put(build_key(index), Hash::compute(&build_data(index)), build_data(index)).await.unwrap();
            }
        };
        process.run(put_blobs).await.unwrap();
        process.crash();
        if is_sealed {
            open_store(&disk).await;
        }
        let name = disk.list_directory(DIRECTORY.as_ref()).unwrap().into_iter().find(|name| name != "lock").unwrap();
        let path = Path::new(DIRECTORY).join(name);
        let contents = disk.read_file(&path).unwrap();
        assert_eq!(contents.len(), BLOB_COUNT * RECORD_BYTES + usize::from(is_sealed) * BLOCK_BYTES);
        (path, contents)
    })
}

/// Returns whether every blob survived.
fn check_mutant(mutator: &mut Mutator, path: &Path, contents: &[u8]) -> bool {
    let mutant = mutator.mutate_bytes(contents);
    let is_intact = |index| {
        let range = index * RECORD_BYTES..(index + 1) * RECORD_BYTES;
        mutant.get(range.clone()) == contents.get(range)
    };
    run_simulation(0, async |simulation| {
        let (disk, mut is_complete) = (simulation.create_disk(), true);
        disk.create_directory(DIRECTORY.as_ref()).unwrap();
        disk.write_file_atomically(path, &mutant).unwrap();
        // The second start reads the footer that the first one wrote.
        for _ in 0..2 {
            let store = open_store(&disk).await;
            for index in 0..BLOB_COUNT {
                match store.get(&build_key(index)).await {
                    Some(data) => assert_eq!(data, build_data(index)),
                    None => assert!(!is_intact(index), "intact record {index} is lost"),
                }
            }
            let keys = store.list_keys();
            assert!(keys.iter().all(|key| (0..BLOB_COUNT).any(|index| *key == build_key(index))), "{keys:?}");
            is_complete &= keys.len() == BLOB_COUNT;
        }
        is_complete
    })
}

#[test]
fn mutated_open_segment_loses_only_damaged_records() {
    let (path, contents) = create_segment(false);
    run_mutants(2000, |mutator| check_mutant(mutator, &path, &contents));
}

#[test]
fn mutated_sealed_segment_loses_only_damaged_records() {
    let (path, contents) = create_segment(true);
    run_mutants(2000, |mutator| check_mutant(mutator, &path, &contents));
}
