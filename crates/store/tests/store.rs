//! The store on the operating system's file system.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use moefed_platform::OsFileSystem;
use moefed_protocol::limits::MAX_STRIPE_COUNT;
use moefed_protocol::{Hash, StripeIndex, StudyIndex, SubmissionId};
use moefed_record::encode_record;
use moefed_store::{BlobKey, SpaceReserve, Store, StoreError, StoreOptions, WritePriority};

const PAYLOAD_BYTES: usize = 10_000;
const RECORD_BYTES: usize = 12_288;

fn build_key(index: u32) -> BlobKey {
    BlobKey::Chunk { submission: SubmissionId(Hash::default()), stripe: StripeIndex(index) }
}

fn build_data(index: u32) -> Bytes {
    index.to_le_bytes().repeat(PAYLOAD_BYTES / 4).into()
}

/// Opens a store whose segments hold 10 records. Waits for the writers of the previous instance to end.
async fn open_store(directory: &Path) -> Store {
    let options = StoreOptions { segment_bytes: 10 * RECORD_BYTES as u64, ..StoreOptions::default() };
    loop {
        match Store::open(Arc::new(OsFileSystem), directory.into(), options.clone()).await {
            Err(StoreError::Locked(_)) => tokio::task::yield_now().await,
            result => return result.unwrap(),
        }
    }
}

async fn put_blob(store: &Store, key: BlobKey, index: u32) -> Result<(), StoreError> {
    store.put(key, Hash::compute(&build_data(index)), build_data(index)).await
}

async fn create_store(directory: &Path, blob_count: u32) -> Store {
    let store = open_store(directory).await;
    for index in 0..blob_count {
        put_blob(&store, build_key(index), index).await.unwrap();
    }
    store
}

async fn assert_contents(store: &Store, indexes: impl IntoIterator<Item = u32>) {
    let indexes: Vec<u32> = indexes.into_iter().collect();
    assert_eq!(store.list_keys(), indexes.iter().copied().map(build_key).collect::<Vec<_>>());
    assert_eq!(store.get_submission_bytes(&SubmissionId(Hash::default())), (indexes.len() * RECORD_BYTES) as u64);
    for index in indexes {
        assert_eq!(store.get(&build_key(index)).await, Some(build_data(index)));
    }
}

fn list_segments(directory: &Path) -> Vec<PathBuf> {
    let paths = directory.read_dir().unwrap().map(|entry| entry.unwrap().path());
    let mut paths: Vec<_> = paths.filter(|path| path.extension().is_some()).collect();
    paths.sort();
    paths
}

fn edit_first_segment(directory: &Path, edit: impl FnOnce(&mut Vec<u8>)) {
    let path = &list_segments(directory)[0];
    let mut contents = std::fs::read(path).unwrap();
    edit(&mut contents);
    std::fs::write(path, contents).unwrap();
}

#[tokio::test]
async fn concurrent_and_repeated_puts_are_stored_once_and_survive_a_restart() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(directory.path()).await;
    try_join_all((0..200).map(|index| put_blob(&store, build_key(index % 50), index % 50))).await.unwrap();
    let usage = store.get_usage();
    assert_eq!(usage.live_bytes, 50 * PAYLOAD_BYTES as u64);
    assert!(usage.file_bytes < 55 * RECORD_BYTES as u64, "{usage:?}");
    let second_open = Store::open(Arc::new(OsFileSystem), directory.path().into(), StoreOptions::default()).await;
    assert!(matches!(second_open, Err(StoreError::Locked(_))));
    drop(store);
    assert_contents(&open_store(directory.path()).await, 0..50).await;
}

#[tokio::test]
async fn recovery_skips_a_corrupt_header_a_torn_payload_and_a_truncated_tail() {
    let directory = tempfile::tempdir().unwrap();
    drop(create_store(directory.path(), 6).await);
    edit_first_segment(directory.path(), |contents| {
        contents[RECORD_BYTES + 50] ^= 1;
        contents[3 * RECORD_BYTES + 4096..][..4096].fill(0);
        contents.truncate(5 * RECORD_BYTES + 5000);
    });
    for _ in 0..2 {
        assert_contents(&open_store(directory.path()).await, [0, 2, 4]).await;
    }
}

#[tokio::test]
async fn corrupt_footer_loses_nothing() {
    let directory = tempfile::tempdir().unwrap();
    drop(create_store(directory.path(), 10).await);
    edit_first_segment(directory.path(), |contents| contents[10 * RECORD_BYTES + 4000] ^= 1);
    assert_contents(&open_store(directory.path()).await, 0..10).await;
}

#[tokio::test]
async fn corrupt_payload_in_a_sealed_segment_is_dropped_on_read_and_can_be_replaced() {
    let directory = tempfile::tempdir().unwrap();
    drop(create_store(directory.path(), 10).await);
    edit_first_segment(directory.path(), |contents| contents[1000] ^= 1);
    let store = open_store(directory.path()).await;
    assert!(store.contains(&build_key(0)), "recovery does not read the payloads of a sealed segment");
    assert_eq!(store.get(&build_key(0)).await, None);
    assert_eq!((store.contains(&build_key(0)), store.get_usage().corrupt_blob_count), (false, 1));
    put_blob(&store, build_key(0), 0).await.unwrap();
    drop(store);
    assert_contents(&open_store(directory.path()).await, 0..10).await;
}

#[tokio::test]
async fn segment_of_another_format_version_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let record = encode_record(2, &"header");
    let mut contents = [&(record.len() as u32).to_le_bytes()[..], &record].concat();
    contents.resize(4096, 0);
    std::fs::write(directory.path().join("000000000000-0000000000000001.chunks"), contents).unwrap();
    let result = Store::open(Arc::new(OsFileSystem), directory.path().into(), StoreOptions::default()).await;
    assert!(matches!(result, Err(StoreError::UnsupportedFormat { actual: 2, expected: 1, .. })));
}

#[tokio::test]
async fn reclaim_compacts_sparse_segments_and_deletes_dead_ones() {
    let directory = tempfile::tempdir().unwrap();
    let store = create_store(directory.path(), 40).await;
    (0..40).filter(|index| index % 15 != 0).for_each(|index| store.remove(&build_key(index)));
    store.reclaim().await;
    assert_eq!(store.get_usage().file_bytes, 3 * RECORD_BYTES as u64);
    drop(store);
    let store = open_store(directory.path()).await;
    assert_contents(&store, [0, 15, 30]).await;
    put_blob(&store, build_key(1), 1).await.unwrap();
    store.list_keys().iter().for_each(|key| store.remove(key));
    store.reclaim().await;
    assert_eq!(list_segments(directory.path()), [] as [PathBuf; 0]);
    put_blob(&store, build_key(2), 2).await.unwrap();
    assert_contents(&store, [2]).await;
}

#[tokio::test]
async fn each_priority_leaves_space_for_the_higher_ones_and_downloads_do_not_survive_a_restart() {
    let directory = tempfile::tempdir().unwrap();
    let open_store = async |path| open_store(path).await.select_study(StudyIndex::MAX);
    let store = open_store(directory.path()).await;
    let (stripe, hash) = (StripeIndex(MAX_STRIPE_COUNT as u32 - 1), Hash([255; 32]));
    let (weights, download) = (BlobKey::Weights { stripe, hash }, BlobKey::Download { stripe, hash, variant: hash });
    store.set_reserve(SpaceReserve { configured_bytes: u64::MAX, ..Default::default() });
    assert!(matches!(put_blob(&store, weights, 1).await, Err(StoreError::DiskFull)));
    store.set_reserve(SpaceReserve { publication_bytes: u64::MAX, ..Default::default() });
    for key in [build_key(0), download] {
        assert!(matches!(put_blob(&store, key, 0).await, Err(StoreError::DiskFull)));
    }
    let repair = store.put_with_priority(weights, Hash::compute(&build_data(1)), build_data(1), WritePriority::Repair);
    assert!(matches!(repair.await, Err(StoreError::DiskFull)));
    put_blob(&store, weights, 1).await.unwrap();
    store.set_reserve(SpaceReserve {
        configured_bytes: store.get_usage().available_bytes / 4 * 3,
        ..Default::default()
    });
    put_blob(&store, build_key(0), 0).await.unwrap();
    assert!(matches!(put_blob(&store, download, 0).await, Err(StoreError::DiskFull)));
    store.set_reserve(SpaceReserve::default());
    put_blob(&store, download, 2).await.unwrap();
    assert_eq!(store.get(&download).await, Some(build_data(2)));
    drop(store);
    assert_eq!(open_store(directory.path()).await.list_keys(), [build_key(0), weights]);
}

#[tokio::test]
async fn downloads_beyond_the_write_queue_are_discarded() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(directory.path()).await;
    let data = Bytes::from(vec![0; 4 << 20]);
    let hash = Hash::compute(&data);
    let keys = (0..20).map(|index| BlobKey::Download { stripe: StripeIndex(index), hash, variant: hash });
    // The runtime has one thread, so every put starts before the first write ends.
    try_join_all(keys.clone().map(|key| store.put(key, hash, data.clone()))).await.unwrap();
    // With their headers, 15 records fit in 64 MiB.
    assert_eq!(store.list_keys(), keys.take(15).collect::<Vec<_>>());
}

#[tokio::test]
async fn failed_deletion_of_a_segment_is_repeated() {
    let directory = tempfile::tempdir().unwrap();
    let store = create_store(directory.path(), 1).await;
    let mut paths = std::fs::read_dir(directory.path()).unwrap().map(|entry| entry.unwrap().path());
    let path = paths.find(|path| path.extension().is_some_and(|extension| extension == "chunks")).unwrap();
    // A directory cannot be unlinked, even by root.
    std::fs::remove_file(&path).and_then(|()| std::fs::create_dir(&path)).unwrap();
    store.remove(&build_key(0));
    store.reclaim().await;
    std::fs::remove_dir(&path).and_then(|()| std::fs::write(&path, b"segment")).unwrap();
    store.reclaim().await;
    assert!(!path.exists());
}

#[tokio::test]
async fn keys_with_any_stripe_index_survive_a_restart_and_are_iterated_in_order_within_their_study() {
    let directory = tempfile::tempdir().unwrap();
    let studies = [StudyIndex::DEFAULT, StudyIndex(1), StudyIndex(7), StudyIndex::MAX];
    let store = open_store(directory.path()).await;
    let stripes = (0..300).chain([1 << 18, MAX_STRIPE_COUNT as u32 - 1]);
    let build_keys = |stripe| {
        let [first, second] =
            [0, 255].map(|byte| BlobKey::Chunk { submission: SubmissionId(Hash([byte; 32])), stripe });
        [first, second, BlobKey::Weights { stripe, hash: Hash::default() }]
    };
    let mut expected_keys = Vec::from_iter(stripes.map(StripeIndex).flat_map(build_keys));
    for study in studies {
        let (store, data) = (store.select_study(study), Bytes::from(study.to_string()));
        try_join_all(expected_keys.iter().map(|key| store.put(*key, Hash::compute(&data), data.clone())))
            .await
            .unwrap();
    }
    drop(store);
    let store = open_store(directory.path()).await;
    expected_keys.sort_unstable();
    assert_eq!(store.select_study(StudyIndex(2)).iterate_keys(BlobKey::MIN).next(), None);
    let mut remaining_studies = std::collections::BTreeSet::from(studies);
    for study in [1, 3, 0, 2].map(|index| studies[index]) {
        let store = store.select_study(study);
        assert_eq!((store.list_studies(), store.list_keys()), (remaining_studies.clone(), expected_keys.clone()));
        for (index, first_key) in expected_keys.iter().enumerate().step_by(19) {
            assert_eq!(Vec::from_iter(store.iterate_keys(*first_key)), expected_keys[index..]);
            assert_eq!(store.get(first_key).await, Some(study.to_string().into()));
        }
        store.iterate_keys(BlobKey::MIN).for_each(|key| store.remove(&key));
        assert_eq!(store.list_keys(), Vec::new());
        remaining_studies.remove(&study);
    }
    assert_eq!(store.get_submission_bytes(&SubmissionId(Hash::default())), 0);
}
