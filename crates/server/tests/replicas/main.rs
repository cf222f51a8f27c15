mod cluster;

use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use cluster::{Cluster, EXPERT_STRIPE, GATE_STRIPE, STRIPE_BYTES, Submission, dispatch_request, wait_until};
use moefed_protocol::api::{Precision, WeightsFormat};
use moefed_protocol::config::NodeResources;
use moefed_protocol::placement::ReplicaMove;
use moefed_protocol::status::LostChunk;
use moefed_protocol::{ErrorCode, FeatureLevel, Hash, NodeId};
use moefed_record::encode_message;
use moefed_server::DownloadRequest;
use moefed_store::BlobKey;

async fn check_straggler_lands_in_the_next_round(resources: NodeResources) -> Cluster {
    let has_sums = resources.sum_memory_bytes != Some(0);
    let mut cluster = Cluster::start(resources).await;
    let mut on_time = Vec::new();
    for (site, token_count, delta) in [("a", 1, 0.5), ("b", u32::MAX, -0.125), ("c", 1 << 31, 0.75)] {
        on_time.push(cluster.upload_submission(site, token_count, delta).await);
        cluster.commit_submission(on_time.last().unwrap()).await;
        // Until a replica has begun its sums it adds nothing on arrival, and would have no straggler to subtract.
        let is_summing = || cluster.shards.iter().all(|shard| (shard.get_report().sum_bytes > 0) == has_sums);
        wait_until("every replica has begun its sums", is_summing).await;
    }
    let straggler = cluster.upload_submission("d", u32::MAX, 3.0).await;
    let round = cluster.close_round();
    cluster.commit_submission(&straggler).await;
    cluster.publish_round(round, &on_time.iter().collect::<Vec<_>>()).await;
    let fresh = cluster.upload_submission("d", u32::MAX, 1.0).await;
    cluster.commit_submission(&fresh).await;
    cluster.publish_round(cluster.close_round(), &[&straggler, &fresh]).await;
    cluster
}

fn create_request(hash: Hash, held: Option<Hash>) -> DownloadRequest {
    DownloadRequest { stripe: EXPERT_STRIPE, hash, held, ..Default::default() }
}

#[tokio::test]
async fn chunk_added_on_arrival_counts_only_in_the_round_of_its_commit() {
    let cluster = check_straggler_lands_in_the_next_round(NodeResources::default()).await;
    assert!(cluster.shards.iter().all(|shard| shard.get_report().hash_mismatch_count == 0));
}

#[tokio::test]
async fn sums_beyond_the_memory_budget_give_the_same_version() {
    let cluster =
        check_straggler_lands_in_the_next_round(NodeResources { sum_memory_bytes: Some(0), ..Default::default() })
            .await;
    assert!(cluster.shards.iter().all(|shard| shard.get_report().sum_bytes == 0));
}

#[tokio::test]
async fn superseded_submission_leaves_the_sum_and_the_disk() {
    let mut cluster = Cluster::start(NodeResources::default()).await;
    let superseded = cluster.upload_submission("a", 9, 7.0).await;
    cluster.upload_submission("a", 9, 5.0).await;
    let last = cluster.upload_submission("a", 9, 0.5).await;
    cluster.commit_submission(&last).await;
    let key = BlobKey::Chunk { submission: superseded.id, stripe: EXPERT_STRIPE };
    wait_until("the chunk is released", || cluster.stores.iter().all(|store| !store.contains(&key))).await;
    cluster.publish_round(cluster.close_round(), &[&last]).await;
}

#[tokio::test]
async fn invalid_chunks_are_refused_with_their_cause_and_not_stored() {
    let cluster = Cluster::start(NodeResources::default()).await;
    let submission = cluster.begin_submission("a", 1, f32::NAN);
    let chunk = &submission.chunks[&EXPERT_STRIPE];
    let altered = chunk.iter().map(|byte| !byte).collect();
    for (data, cause) in [(chunk.clone(), "experts.0.weight is NaN"), (chunk.slice(1..), "bytes"), (altered, "hash")] {
        let error = cluster.shards[1].uploads.upload_chunk(submission.id, EXPERT_STRIPE, data).await.unwrap_err();
        assert_eq!(error.code, ErrorCode::InvalidInput);
        assert!(error.message.contains(cause), "{error}");
    }
    let durability = cluster.shards[0].durability.check_submission(submission.id).await.unwrap();
    assert_eq!(durability.missing_stripes, [GATE_STRIPE, EXPERT_STRIPE]);
}

#[tokio::test]
async fn chunk_is_invalid_only_if_a_majority_rejects_it() {
    let cluster = Cluster::start(NodeResources::default()).await;
    let submission = cluster.begin_submission("a", 1, 0.5);
    let cases: [(&[usize], &[usize], _); 3] =
        [(&[1, 2], &[], Err(ErrorCode::InvalidInput)), (&[1], &[2], Err(ErrorCode::Unavailable)), (&[1], &[], Ok(()))];
    for (rejecting_nodes, isolated_nodes, expected_result) in cases {
        cluster.set_rejecting_nodes(rejecting_nodes);
        cluster.isolate_nodes(isolated_nodes);
        let upload =
            cluster.shards[0].uploads.upload_chunk(submission.id, GATE_STRIPE, submission.chunks[&GATE_STRIPE].clone());
        assert_eq!(upload.await.map_err(|error| error.code), expected_result);
    }
}

#[tokio::test]
async fn minority_never_acknowledges_and_its_copy_spares_a_second_upload() {
    let cluster = Cluster::start(NodeResources::default()).await;
    let submission = cluster.begin_submission("a", 1, 0.5);
    cluster.isolate_nodes(&[1, 2]);
    let upload =
        cluster.shards[0].uploads.upload_chunk(submission.id, EXPERT_STRIPE, submission.chunks[&EXPERT_STRIPE].clone());
    let upload_error = upload.await.unwrap_err();
    let key = BlobKey::Chunk { submission: submission.id, stripe: EXPERT_STRIPE };
    wait_until("node 0 stores the chunk", || cluster.stores[0].contains(&key)).await;
    for error in [upload_error, cluster.shards[0].durability.check_submission(submission.id).await.unwrap_err()] {
        assert_eq!(error.code, ErrorCode::Unavailable);
        assert!(error.message.contains("expert 0 without node-1, node-2"), "{error}");
    }
    cluster.isolate_nodes(&[2]);
    assert_eq!(
        cluster.shards[0].durability.check_submission(submission.id).await.unwrap().missing_stripes,
        [GATE_STRIPE]
    );
    assert!(cluster.stores[1].contains(&key));
}

#[tokio::test]
async fn upload_is_not_acknowledged_when_one_replica_stores_it_before_the_others_fail() {
    let cluster = Cluster::start(NodeResources::default()).await;
    let submission = cluster.begin_submission("a", 1, 0.5);
    let (shard, chunk) = (&cluster.shards[0], &submission.chunks[&EXPERT_STRIPE]);
    let key = BlobKey::Chunk { submission: submission.id, stripe: EXPERT_STRIPE };
    cluster.isolate_nodes(&[1, 2]);
    shard.uploads.upload_chunk(submission.id, EXPERT_STRIPE, chunk.clone()).await.unwrap_err();
    wait_until("node 0 stores the chunk", || cluster.stores[0].contains(&key)).await;
    // Node 0 now confirms its copy without I/O, while the requests to its peers are outstanding.
    cluster.set_network_paused(true);
    let resume_network = async {
        tokio::time::sleep(Duration::from_millis(50)).await;
        cluster.set_network_paused(false);
    };
    let (result, ()) =
        tokio::join!(shard.uploads.upload_chunk(submission.id, EXPERT_STRIPE, chunk.clone()), resume_network);
    assert_eq!(result.unwrap_err().code, ErrorCode::Unavailable);
}

#[tokio::test]
async fn replica_behind_the_placement_epoch_does_not_confirm_its_chunks() {
    let mut cluster = Cluster::start(NodeResources::default()).await;
    cluster.isolate_nodes(&[1]);
    let submission = cluster.upload_submission("a", 1, 0.5).await;
    cluster.start_shard(2, cluster.copy_ledger()).await;
    assert_eq!(cluster.shards[0].durability.check_submission(submission.id).await.unwrap().missing_stripes, []);
    cluster.add_spare_node().await;
    let error = cluster.shards[0].durability.check_submission(submission.id).await.unwrap_err();
    assert!(error.message.contains("without node-1, node-2"), "{error}");
}

#[tokio::test]
async fn incoming_replica_reports_its_move_only_with_every_blob_of_the_stripe() {
    let mut cluster = Cluster::start(NodeResources::default()).await;
    let submission = cluster.run_round().await;
    cluster.isolate_nodes(&[3]);
    cluster.add_spare_node().await;
    cluster.begin_move(EXPERT_STRIPE, ReplicaMove { outgoing: NodeId(2), incoming: NodeId(3) });
    let (incoming, store) = (&cluster.shards[3], &cluster.stores[3]);
    wait_until("node 3 has scanned its store", || incoming.get_report().missing_blob_count > 0).await;
    assert_eq!(incoming.get_report().completed_moves, []);
    cluster.isolate_nodes(&[]);
    wait_until("node 3 reports the move", || !incoming.get_report().completed_moves.is_empty()).await;
    assert!(store.contains(&BlobKey::Chunk { submission: submission.id, stripe: EXPERT_STRIPE }));
    assert!(store.contains(&BlobKey::Weights { stripe: EXPERT_STRIPE, hash: cluster.get_expert_hash() }));
}

#[tokio::test]
async fn restarted_replica_releases_nothing_until_its_ledger_is_current() {
    let cluster = Cluster::start(NodeResources::default()).await;
    let outdated_ledger = cluster.copy_ledger();
    cluster.isolate_nodes(&[1]);
    let submission = cluster.upload_submission("a", 1, 0.5).await;
    cluster.commit_submission(&submission).await;
    // A repair would hide the deletion.
    cluster.isolate_nodes(&[1, 2]);
    cluster.start_shard(2, outdated_ledger.clone()).await;
    let key = BlobKey::Chunk { submission: submission.id, stripe: EXPERT_STRIPE };
    wait_until("node 2 has retried its read barrier", || {
        assert!(cluster.stores[2].contains(&key), "a committed chunk was deleted");
        outdated_ledger.failed_barrier_count.load(Ordering::Relaxed) >= 3
    })
    .await;
}

#[tokio::test]
async fn replica_that_missed_a_round_is_repaired() {
    let mut cluster = Cluster::start(NodeResources::default()).await;
    cluster.isolate_nodes(&[2]);
    cluster.run_round().await;
    wait_until("node 2 reports missing blobs", || cluster.shards[2].get_report().missing_blob_count == 4).await;
    assert!(!cluster.shards[2].get_report().is_reconciled);
    cluster.isolate_nodes(&[]);
    wait_until("node 2 is reconciled", || cluster.shards[2].get_report().is_reconciled).await;
    assert_eq!(cluster.stores[2].list_keys(), cluster.stores[0].list_keys());
}

#[tokio::test]
async fn repaired_blob_leaves_the_missing_bytes_before_the_next_scan() {
    // At this rate a batch has one blob, and the next scan follows hours later.
    let mut cluster = Cluster::start(NodeResources { repair_bytes_per_second: 1, ..Default::default() }).await;
    cluster.isolate_nodes(&[3]);
    cluster.add_spare_node().await;
    for stripe in [GATE_STRIPE, EXPERT_STRIPE] {
        cluster.begin_move(stripe, ReplicaMove { outgoing: NodeId(2), incoming: NodeId(3) });
    }
    let record_bytes = moefed_store::get_record_bytes(STRIPE_BYTES as usize) as u64;
    let get_missing_bytes = || cluster.shards[3].get_disk_report().missing_bytes;
    wait_until("node 3 reports two missing blobs", || get_missing_bytes() == 2 * record_bytes).await;
    cluster.isolate_nodes(&[]);
    wait_until("missing_bytes excludes the repaired blob", || get_missing_bytes() == record_bytes).await;
    assert_eq!(cluster.stores[3].list_keys().len(), 1);
    assert_eq!(cluster.shards[3].get_report().missing_blob_count, 2, "expected no scan after the repair");
}

async fn upload_to_all_replicas(cluster: &Cluster, site: &str, delta: f32) -> Submission {
    let submission = cluster.upload_submission(site, 1, delta).await;
    let keys = [GATE_STRIPE, EXPERT_STRIPE].map(|stripe| BlobKey::Chunk { submission: submission.id, stripe });
    let is_stored = || cluster.stores.iter().all(|store| keys.iter().all(|key| store.contains(key)));
    wait_until("every replica stores the chunks", is_stored).await;
    submission
}

/// With these in a sum, subtracting one straggler takes fewer operations than starting from zero.
async fn commit_three_submissions(cluster: &Cluster) -> Vec<Submission> {
    let mut submissions = Vec::new();
    for site in ["a", "b", "c"] {
        submissions.push(upload_to_all_replicas(cluster, site, 0.5).await);
        cluster.commit_submission(submissions.last().unwrap()).await;
        wait_until("node 2 has begun its sums", || cluster.shards[2].get_report().sum_bytes > 0).await;
    }
    submissions
}

#[tokio::test]
async fn replica_that_still_merges_a_published_version_is_reconciled_and_serves_it() {
    let mut cluster = Cluster::start(NodeResources::default()).await;
    let on_time = commit_three_submissions(&cluster).await;
    // The merge on node 2 stalls on the fetch of a straggler's chunk, which it has to subtract.
    let straggler = upload_to_all_replicas(&cluster, "d", 3.0).await;
    // The upload's task keeps the chunk in memory until it learns that the write has ended.
    tokio::time::sleep(Duration::from_millis(50)).await;
    cluster.stores[2].remove(&BlobKey::Chunk { submission: straggler.id, stripe: EXPERT_STRIPE });
    cluster.set_stalled_reader(Some(2));
    let round = cluster.close_round();
    cluster.publish_round(round, &on_time.iter().collect::<Vec<_>>()).await;

    let (shard, hash) = (&cluster.shards[2], cluster.get_expert_hash());
    wait_until("node 2 has scanned its store", || shard.get_report().scanned_version == round).await;
    let round_bytes = on_time.iter().flat_map(|submission| submission.chunks.values()).map(|chunk| chunk.len() as u64);
    assert_eq!(shard.get_report().round_chunk_bytes, [(round, round_bytes.sum())]);
    assert!(shard.get_report().is_reconciled);
    let read_from = async |node: usize| cluster.shards[node].downloads.read_weights(create_request(hash, None)).await;
    assert_eq!(read_from(2).await.unwrap(), read_from(0).await.unwrap());
    let weights_key = BlobKey::Weights { stripe: EXPERT_STRIPE, hash };
    assert!(!cluster.stores[2].contains(&weights_key));
    cluster.set_stalled_reader(None);
    wait_until("node 2 stores the weights", || cluster.stores[2].contains(&weights_key)).await;
}

#[tokio::test]
async fn straggler_whose_write_is_in_progress_is_subtracted_without_a_fetch() {
    let mut cluster = Cluster::start(NodeResources::default()).await;
    let on_time = commit_three_submissions(&cluster).await;
    let straggler = cluster.begin_submission("d", 1, 3.0);
    let (shard, data) = (cluster.shards[2].clone(), straggler.chunks[&EXPERT_STRIPE].clone());
    let operation = format!("store/{EXPERT_STRIPE}/{}/{}", Hash::compute(&data), straggler.id);
    // One poll adds the chunk and queues its write. The removal restores the store's state before that write ends.
    let mut request = std::pin::pin!(tokio::task::unconstrained(dispatch_request(&shard, &operation, data)));
    assert!(futures::poll!(&mut request).is_pending());
    let key = BlobKey::Chunk { submission: straggler.id, stripe: EXPERT_STRIPE };
    wait_until("node 2 stores the chunk", || cluster.stores[2].contains(&key)).await;
    cluster.stores[2].remove(&key);
    cluster.isolate_nodes(&[1]);
    cluster.publish_round(cluster.close_round(), &on_time.iter().collect::<Vec<_>>()).await;
    assert_eq!(cluster.count_chunk_reads(&straggler), 0);
}

#[tokio::test]
async fn straggler_that_was_subtracted_is_not_read_again_for_the_next_round() {
    let mut cluster = Cluster::start(NodeResources::default()).await;
    let on_time = commit_three_submissions(&cluster).await;
    wait_until("all sums have begun", || cluster.shards.iter().all(|shard| shard.get_report().sum_bytes > 0)).await;
    let straggler = upload_to_all_replicas(&cluster, "d", 3.0).await;
    let round = cluster.close_round();
    cluster.commit_submission(&straggler).await;
    cluster.shards[0].rounds.prepare_publication(round).await.unwrap();
    let key = BlobKey::Chunk { submission: straggler.id, stripe: EXPERT_STRIPE };
    cluster.stores.iter().for_each(|store| store.remove(&key));
    cluster.publish_round(round, &on_time.iter().collect::<Vec<_>>()).await;
    cluster.publish_round(cluster.close_round(), &[&straggler]).await;
}

#[tokio::test]
async fn chunks_that_wait_for_a_base_from_a_peer_block_no_other_stripe() {
    const WORK_LIMIT_BYTES: u64 = 32 << 20;
    let cluster = Cluster::start(NodeResources::default()).await;
    let submission = cluster.begin_with_deltas("a", 1, |index| index as f32 * f32::EPSILON);
    assert!(moefed_codec::requires_base(&submission.chunks[&EXPERT_STRIPE]));
    cluster.set_stalled_reader(Some(2));
    cluster.stores[2].remove(&BlobKey::Weights { stripe: EXPERT_STRIPE, hash: cluster.get_expert_hash() });
    let restarted = cluster.start_shard(2, cluster.copy_ledger()).await;
    let store_chunk = async |stripe| {
        let data = submission.chunks[&stripe].clone();
        dispatch_request(&restarted, &format!("store/{stripe}/{}/{}", Hash::compute(&data), submission.id), data).await
    };
    let mut stalled_requests = Vec::new();
    for _ in 0..2 * WORK_LIMIT_BYTES / STRIPE_BYTES {
        let mut request = Box::pin(tokio::task::unconstrained(store_chunk(EXPERT_STRIPE)));
        assert!(futures::poll!(&mut request).is_pending());
        stalled_requests.push(request);
    }
    tokio::time::timeout(Duration::from_secs(120), store_chunk(GATE_STRIPE)).await.unwrap().unwrap();
}

#[tokio::test]
async fn download_is_stored_only_if_its_weights_were_not_cached() {
    let mut cluster = Cluster::start(NodeResources::default()).await;
    cluster.run_round().await;
    let hash = cluster.get_expert_hash();
    let key = BlobKey::Weights { stripe: EXPERT_STRIPE, hash };
    wait_until("all replicas publish", || cluster.stores.iter().all(|store| store.contains(&key))).await;
    let restarted = cluster.start_shard(2, cluster.copy_ledger()).await;
    for shard in [&cluster.shards[1], &restarted] {
        shard.downloads.read_weights(create_request(hash, None)).await.unwrap();
    }
    let has_download =
        |node: usize| cluster.stores[node].list_keys().iter().any(|key| matches!(key, BlobKey::Download { .. }));
    wait_until("node 2 stores the download", || has_download(2)).await;
    assert!(!has_download(1));
}

#[tokio::test]
async fn first_replica_has_the_usual_download_before_it_is_requested() {
    let mut cluster = Cluster::start(NodeResources::default()).await;
    let shards = cluster.shards.clone();
    let first_replica = shards[0].replica.peers.catalog.get_placement(EXPERT_STRIPE).replicas[0].0 as usize;
    let count_downloads = |node: usize| {
        let keys = shards[node].replica.cache.list_evictable_keys().into_iter();
        keys.filter(|key| matches!(key, BlobKey::Download { stripe: EXPERT_STRIPE, .. })).count()
    };
    let list_download_hashes = || {
        let keys = shards[first_replica].replica.cache.list_evictable_keys().into_iter();
        Vec::from_iter(keys.filter_map(|key| if let BlobKey::Download { hash, .. } = key { Some(hash) } else { None }))
    };
    let (mut held, mut held_precision) = (None, None);
    for _ in 0..3 {
        let (hash, format) = (cluster.get_expert_hash(), WeightsFormat::Quantized);
        wait_until("the download is ready", || list_download_hashes().contains(&hash)).await;
        let request = DownloadRequest { format, held_precision, accepts_planes: true, ..create_request(hash, held) };
        let response = shards[first_replica].downloads.read_weights(request).await.unwrap().to_vec();
        assert_eq!(list_download_hashes().iter().filter(|other| **other == hash).count(), 1, "it was encoded again");
        (held, held_precision) =
            (Some(hash), Some(Precision(u64::from_le_bytes(response[32..40].try_into().unwrap()))));
        cluster.run_round().await;
    }
    assert!((0..3).all(|node| node == first_replica || count_downloads(node) == 0));
}

#[tokio::test]
async fn each_replica_that_served_a_stripe_encodes_its_next_download_in_the_merge_if_the_cache_holds_no_weights() {
    let mut cluster = Cluster::start(NodeResources { buffer_memory_bytes: 0, ..Default::default() }).await;
    let (held, format) = (cluster.get_expert_hash(), WeightsFormat::Quantized);
    let mut request = DownloadRequest { format, accepts_planes: true, ..create_request(held, None) };
    for shard in &cluster.shards {
        let response = shard.downloads.read_weights(request).await.unwrap();
        request.held_precision = Some(Precision(u64::from_le_bytes(response[32..40].try_into().unwrap())));
    }
    let submission = cluster.upload_submission("a", 5, 0.25).await;
    cluster.commit_submission(&submission).await;
    let (round, stores) = (cluster.close_round(), cluster.stores.clone());
    let is_new_download =
        |key: &BlobKey| matches!(key, BlobKey::Download { stripe: EXPERT_STRIPE, hash, .. } if *hash != held);
    wait_until("each replica stores it", || stores.iter().all(|it| it.list_keys().iter().any(is_new_download))).await;
    cluster.publish_round(round, &[&submission]).await;
    (request.hash, request.held) = (cluster.get_expert_hash(), Some(held));
    for (shard, store) in cluster.shards.iter().zip(&stores) {
        let key = store.list_keys().into_iter().find(is_new_download).unwrap();
        let marker = Bytes::from(vec![7; 64]);
        wait_until("its write has ended", || !shard.replica.cache.contains_key(&key)).await;
        store.remove(&key);
        store.put(key, Hash::compute(&marker), marker.clone()).await.unwrap();
        assert_eq!(shard.downloads.read_weights(request).await.unwrap(), marker, "it was encoded again");
    }
}

#[tokio::test]
async fn download_is_coarse_only_after_a_noisy_round_and_is_prepared_once_for_each_site_level() {
    let mut cluster = Cluster::start(NodeResources::default()).await;
    let shards = cluster.shards.clone();
    let shard = &shards[shards[0].replica.peers.catalog.get_placement(EXPERT_STRIPE).replicas[0].0 as usize];
    let count_downloads = |expected_hash| {
        let keys = shard.replica.cache.list_evictable_keys().into_iter();
        keys.filter(|key| matches!(key, BlobKey::Download { hash, .. } if *hash == expected_hash)).count()
    };
    let (mut held, mut held_precision) = (None, None);
    for private_sites in [vec!["a", "b"], vec!["a", "b"], vec!["a", "b"], vec!["b"], vec![]] {
        let is_noisy = private_sites.len() == 2;
        cluster.private_sites = private_sites;
        let submissions =
            [cluster.upload_submission("a", 5, 0.25).await, cluster.upload_submission("b", 5, 0.25).await];
        for submission in &submissions {
            cluster.commit_submission(submission).await;
        }
        cluster.publish_round(cluster.close_round(), &submissions.each_ref()).await;
        let (hash, format) = (cluster.get_expert_hash(), WeightsFormat::Quantized);
        wait_until("both downloads are ready", || held.is_none() || count_downloads(hash) == 2).await;
        let download = |accepts_planes| {
            let request = DownloadRequest { format, held_precision, accepts_planes, ..create_request(hash, held) };
            async move { shard.downloads.read_weights(request).await.unwrap().to_vec() }
        };
        let [old_response, response] = [download(false).await, download(true).await];
        assert_eq!(count_downloads(hash), 2, "it was encoded again");
        assert_eq!(old_response[..40], response[..40], "the checksum and the precision");
        assert_eq!(moefed_codec::check_method(&old_response[40..], FeatureLevel::V4), Ok(()));
        let precision = u64::from_le_bytes(response[32..40].try_into().unwrap());
        assert_eq!(precision % 16, if is_noisy { 2 } else { 4 });
        let has_planes = moefed_codec::check_method(&response[40..], FeatureLevel::V4).is_err();
        assert_eq!(has_planes, is_noisy && held.is_some());
        (held, held_precision) = (Some(hash), Some(Precision(precision)));
    }
}

#[tokio::test]
async fn blocked_round_names_its_chunk_and_publishes_after_another_upload() {
    let mut cluster = Cluster::start(NodeResources { sum_memory_bytes: Some(0), ..Default::default() }).await;
    cluster.isolate_nodes(&[2]);
    let submission = cluster.upload_submission("a", 1, 0.5).await;
    cluster.commit_submission(&submission).await;
    let key = BlobKey::Chunk { submission: submission.id, stripe: EXPERT_STRIPE };
    cluster.stores.iter().for_each(|store| store.remove(&key));
    cluster.isolate_nodes(&[]);
    let round = cluster.close_round();
    let error = cluster.shards[0].rounds.prepare_publication(round).await.unwrap_err();
    assert!(error.message.contains("expert 0"), "{error}");
    let lost_chunk = LostChunk { submission_id: submission.id, stripe: EXPERT_STRIPE };
    wait_until("the chunk is reported", || cluster.shards[2].get_report().lost_chunks == [lost_chunk]).await;
    cluster.shards[1]
        .uploads
        .upload_chunk(submission.id, EXPERT_STRIPE, submission.chunks[&EXPERT_STRIPE].clone())
        .await
        .unwrap();
    cluster.publish_round(round, &[&submission]).await;
}

#[tokio::test]
async fn weights_lost_on_every_replica_are_recomputed_from_chunks() {
    let mut cluster = Cluster::start(NodeResources::default()).await;
    cluster.run_round().await;
    let key = BlobKey::Weights { stripe: EXPERT_STRIPE, hash: cluster.get_expert_hash() };
    wait_until("all replicas publish", || cluster.stores.iter().all(|store| store.contains(&key))).await;
    cluster.stores.iter().for_each(|store| store.remove(&key));
    wait_until("the weights are restored", || cluster.stores.iter().all(|store| store.contains(&key))).await;
    assert_eq!(Hash::compute(&cluster.stores[1].get(&key).await.unwrap()), cluster.get_expert_hash());
}

#[tokio::test]
async fn released_chunks_and_weights_are_deleted_and_refused() {
    let mut cluster = Cluster::start(NodeResources::default()).await;
    let first_hash = cluster.get_expert_hash();
    let first_submission = cluster.run_round().await;
    for _ in 0..3 {
        cluster.run_round().await;
    }
    let keys = [
        BlobKey::Chunk { submission: first_submission.id, stripe: EXPERT_STRIPE },
        BlobKey::Weights { stripe: EXPERT_STRIPE, hash: first_hash },
    ];
    wait_until("the blobs are deleted", || {
        cluster.stores.iter().all(|store| !keys.iter().any(|key| store.contains(key)))
    })
    .await;
    let shard = &cluster.shards[0];
    assert_eq!(
        shard.downloads.read_chunk(first_submission.id, EXPERT_STRIPE).await.unwrap_err().code,
        ErrorCode::Released
    );
    let download = shard.downloads.read_weights(create_request(first_hash, None)).await;
    assert_eq!(download.unwrap_err().code, ErrorCode::Released);
    let download = shard.downloads.read_weights(create_request(cluster.get_expert_hash(), Some(first_hash))).await;
    assert!(!moefed_codec::requires_base(&download.unwrap()));
}

#[tokio::test]
async fn caches_hold_only_retained_versions() {
    let mut cluster = Cluster::start(NodeResources::default()).await;
    for _ in 0..12 {
        cluster.run_round().await;
        let download = cluster.shards[0].downloads.read_weights(create_request(cluster.get_expert_hash(), None));
        download.await.unwrap();
    }
    // Two stripes change in each round, and the latest version has one download.
    let max_bytes = (2 * cluster.count_retained_versions() + 1) * STRIPE_BYTES as usize;
    assert!(cluster.count_retained_versions() < 6);
    wait_until("released versions are evicted", || cluster.shards[0].replica.cache.get_cached_bytes() <= max_bytes)
        .await;
    assert!(cluster.shards[0].replica.cache.get_cached_bytes() >= 3 * STRIPE_BYTES as usize);
}

/// Each request allocates its future, and thousands may wait at a time.
#[tokio::test]
async fn futures_of_downloads_and_peer_requests_are_small() {
    let cluster = Cluster::start(NodeResources::default()).await;
    let download = cluster.shards[0].downloads.read_weights(create_request(cluster.get_expert_hash(), None));
    let no_stripes = Vec::<u32>::new();
    let peer_requests = [
        ("store/", Vec::new()),
        ("read/", Vec::new()),
        ("report-chunks", encode_message(&(Hash::default(), 0, &no_stripes))),
        ("report-hashes", encode_message(&(1, &no_stripes))),
        ("encode-weights", encode_message(&(0, Hash::default(), (), WeightsFormat::F32))),
    ];
    let mut sizes = vec![size_of_val(&download)];
    sizes.extend(peer_requests.map(|(path, body)| size_of_val(&*dispatch_request(&cluster.shards[0], path, body))));
    assert!(sizes.iter().all(|size_bytes| *size_bytes <= 4 << 10), "{sizes:?}");
}
