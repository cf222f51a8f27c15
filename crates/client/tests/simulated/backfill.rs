//! A large submission uploads while its spool is filled, and keeps the promises of one that is spooled first.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use moefed_client::{ClientError, Event, Observer, Site, StripeSource, SubmissionInput};
use moefed_protocol::admin::AdminAction;
use moefed_protocol::{RefusalReason, Settings, StripeIndex, SubmissionId};
use moefed_test_cluster::{Fault, TestCluster, TestSite, list_site_receipts};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use crate::workload::{STRIPES_PER_EXPERT, create_input, create_source, publish_round, run_with_cluster};

pub const CHUNK_COUNT: usize = 10 * STRIPES_PER_EXPERT + 1;

#[derive(Default)]
pub struct PreparedIds(Mutex<Vec<SubmissionId>>);

impl Observer for PreparedIds {
    fn observe(&self, event: &Event<'_>) {
        if let Event::SubmissionPrepared { submission_id, .. } = event {
            self.0.lock().push(*submission_id);
        }
    }
}

/// Returns a site for which every input is large, and the ids that it announces.
pub fn create_backfilling_site(cluster: &TestCluster) -> (TestSite, Arc<PreparedIds>) {
    let (mut north, ids) = (cluster.create_site("north"), Arc::new(PreparedIds::default()));
    north.options.max_single_pass_bytes = 0;
    north.options.observer = Some(ids.clone());
    (north, ids)
}

/// Returns `create_input(0, 0..10, 1)`, whose source passes the number of reads so far and each stripe to `on_read`.
pub fn create_observed_input(
    on_read: impl Fn(usize, StripeIndex, &mut [f32]) + Send + Sync + 'static,
) -> SubmissionInput {
    let (input, read_count) = (create_input(0, 0..10, 1), AtomicUsize::new(0));
    let source = input.deltas.clone();
    let deltas: Arc<dyn StripeSource> = Arc::new(move |stripe: StripeIndex, output: &mut [f32]| {
        source.read_stripe(stripe, output)?;
        on_read(read_count.fetch_add(1, Ordering::Relaxed) + 1, stripe, output);
        Ok(())
    });
    SubmissionInput { deltas, ..input }
}

#[test]
fn chunks_leave_before_the_spool_is_complete_and_the_deltas_are_released_on_return() {
    run_with_cluster(async |cluster| {
        let (north, _) = create_backfilling_site(&cluster);
        let site = north.open().await;
        site.sync(None).await.unwrap();
        let input = create_input(0, 0..10, 1);
        let deltas = Arc::downgrade(&input.deltas);
        north.link.take_requests();
        let prepared = site.prepare_and_start_upload(input).await.unwrap();
        let requests = north.link.take_requests();
        let count_matches = |pattern| requests.iter().filter(|request| request.contains(pattern)).count();
        assert!(count_matches("/chunks/") > 0 && count_matches("/commit") == 0);
        assert_eq!(deltas.strong_count(), 0);
        let receipt = site.upload_and_commit(prepared).await.unwrap();
        assert_eq!(count_matches("PUT") + north.link.take_request_count("PUT"), CHUNK_COUNT);
        cluster.close_and_verify_round(&[receipt]).await;
    });
}

struct IrreproducibleSource(Arc<dyn StripeSource>);

impl StripeSource for IrreproducibleSource {
    fn read_stripe(&self, stripe: StripeIndex, output: &mut [f32]) -> Result<(), String> {
        self.0.read_stripe(stripe, output)
    }

    fn is_reproducible(&self) -> bool {
        false
    }
}

#[test]
fn irreproducible_input_sends_nothing_before_its_spool_is_durable() {
    run_with_cluster(async |cluster| {
        let ((north, _), input) = (create_backfilling_site(&cluster), create_input(0, 0..10, 1));
        let input = SubmissionInput { deltas: Arc::new(IrreproducibleSource(input.deltas)), ..input };
        let site = north.open().await;
        drop(site.prepare_and_start_upload(input).await.unwrap());
        assert_eq!(north.link.take_request_count("/v1/submissions"), 0);
        north.disk.lose_power();
        cluster
            .close_and_verify_round(std::slice::from_ref(
                &north.reopen(site).await.resume_submissions().await.unwrap()[0],
            ))
            .await;
    });
}

#[test]
fn backfilled_spool_survives_a_power_loss_and_resumes_without_the_deltas() {
    run_with_cluster(async |cluster| {
        let (north, _) = create_backfilling_site(&cluster);
        north.link.disconnect_after("/chunks/", 2);
        let site = north.open().await;
        assert!(matches!(site.submit(create_input(0, 0..10, 1)).await, Err(ClientError::Unavailable { .. })));
        let sent_count = north.link.take_request_count("PUT");
        north.disk.lose_power();
        let receipts = north.reopen(site).await.resume_submissions().await.unwrap();
        assert_eq!((receipts.len(), north.link.take_request_count("PUT")), (1, CHUNK_COUNT - sent_count));
        cluster.close_and_verify_round(std::slice::from_ref(&receipts[0])).await;
    });
}

/// Makes `deltas` differences from version 0, as training does, so that their encoding depends on the base.
fn round_to_base(stripe: StripeIndex, deltas: &mut [f32]) {
    let mut base = vec![0.0; deltas.len()];
    create_source(0, 0.05).read_stripe(stripe, &mut base).unwrap();
    deltas.iter_mut().zip(base).for_each(|(delta, base)| *delta = (base + *delta) - base);
}

fn create_trained_input() -> SubmissionInput {
    create_observed_input(|_, stripe, deltas| round_to_base(stripe, deltas))
}

/// Submits [`create_trained_input`], and cancels the call shortly before its spool is complete.
async fn interrupt_backfill(site: &Site) {
    let interruption = Arc::new(Notify::new());
    let notifier = interruption.clone();
    let input = create_observed_input(move |read_count, stripe, deltas| {
        round_to_base(stripe, deltas);
        if read_count == 2 * CHUNK_COUNT - 5 {
            notifier.notify_one();
        }
    });
    tokio::select! {
        biased;
        () = interruption.notified() => {}
        result = site.submit(input) => panic!("the submission ended with {result:?}"),
    }
}

#[test]
fn interrupted_backfill_keeps_its_id_after_a_sync_has_replaced_its_base() {
    run_with_cluster(async |cluster| {
        let (north, ids) = create_backfilling_site(&cluster);
        let site = north.open().await;
        site.sync(None).await.unwrap();
        let stripe_count = north.list_files("cache-1").len();
        interrupt_backfill(&site).await;
        publish_round(&cluster, 0..10).await;
        let site = north.reopen(site).await;
        site.sync(None).await.unwrap();
        let site = north.reopen(site).await;
        let receipt = site.submit(create_trained_input()).await.unwrap();
        assert_eq!(*ids.0.lock(), [receipt.submission_id; 2]);
        cluster.close_and_verify_round(&[receipt]).await;

        site.sync(None).await.unwrap();
        sleep(Duration::from_secs(1)).await;
        assert_eq!(north.list_files("cache-1").len(), stripe_count);
    });
}

#[test]
fn interrupted_backfill_is_not_resumed_and_its_input_keeps_the_id() {
    run_with_cluster(async |cluster| {
        let (north, ids) = create_backfilling_site(&cluster);
        let site = north.open().await;
        interrupt_backfill(&site).await;
        assert_eq!(site.resume_submissions().await.unwrap(), []);
        let site = north.reopen(site).await;
        assert_eq!((site.resume_submissions().await.unwrap(), north.list_files("spool").len()), (vec![], 0));
        let receipt = site.submit(create_trained_input()).await.unwrap();
        assert_eq!(*ids.0.lock(), [receipt.submission_id; 2]);
        cluster.close_and_verify_round(&[receipt]).await;
    });
}

#[test]
fn base_that_is_damaged_between_the_passes_gives_one_counted_submission() {
    run_with_cluster(async |cluster| {
        let (north, ids) = create_backfilling_site(&cluster);
        let (north, layout) = (Arc::new(north), cluster.layout.clone());
        let site = north.open().await;
        site.sync(None).await.unwrap();
        let mut bases = BTreeMap::new();
        let input = create_input(0, 0..10, 1);
        for stripe in layout.list_submission_stripes(input.tokens.iterate_experts()) {
            bases.insert(stripe, site.read_stripe(input.base_version, stripe).await.unwrap());
        }
        let damaged_site = north.clone();
        let input = create_observed_input(move |read_count, stripe, deltas| {
            // Only differences of weights are encoded against the base.
            deltas.iter_mut().zip(&bases[&stripe]).for_each(|(delta, base)| *delta = (base + *delta) - base);
            if read_count == CHUNK_COUNT + CHUNK_COUNT / 2 {
                damaged_site.list_files("cache-1").iter().for_each(|path| damaged_site.damage_file(path));
            }
        });
        let receipt = site.submit(input.clone()).await.unwrap();
        let announced_ids = ids.0.lock().clone();
        assert!(matches!(announced_ids[..], [first, second] if first != second && second == receipt.submission_id));
        assert_eq!(site.submit(input).await.unwrap(), receipt);
        cluster.close_and_verify_round(&[receipt]).await;
    });
}

#[test]
fn disk_that_fills_during_the_backfill_fails_the_call_before_the_commit() {
    run_with_cluster(async |cluster| {
        let (north, ids) = create_backfilling_site(&cluster);
        let site = north.open().await;
        north.disk.set_capacity_bytes(Some(1 << 20));
        assert!(matches!(site.submit(create_input(0, 0..10, 1)).await, Err(ClientError::Storage { .. })));
        assert_eq!(north.link.take_request_count("/commit"), 0);
        north.disk.set_capacity_bytes(None);
        let receipt = site.submit(create_input(0, 0..10, 1)).await.unwrap();
        assert_eq!(*ids.0.lock(), [receipt.submission_id; 2]);
        cluster.close_and_verify_round(&[receipt]).await;
    });
}

#[test]
fn concurrent_calls_with_one_input_share_its_submission() {
    run_with_cluster(async |cluster| {
        let site = create_backfilling_site(&cluster).0.open().await;
        let submit = || site.submit(create_input(0, 0..10, 1));
        let (receipt, other_receipt) = tokio::try_join!(submit(), submit()).unwrap();
        assert_eq!(receipt, other_receipt);
        cluster.close_and_verify_round(&[receipt]).await;
    });
}

#[test]
fn submission_that_is_refused_or_invalid_at_begin_leaves_no_spool() {
    run_with_cluster(async |cluster| {
        let settings = Settings { max_abs_delta: 1e-6, ..cluster.admin.get_round().await.unwrap().settings };
        cluster.admin.execute(AdminAction::UpdateSettings { settings }).await.unwrap();
        let (north, _) = create_backfilling_site(&cluster);
        let site = north.open().await;
        assert!(matches!(site.submit(create_input(0, 0..10, 1)).await, Err(ClientError::InvalidInput(_))));
        assert_eq!(site.submit(create_input(7, 0..10, 1)).await.unwrap().reason, Some(RefusalReason::UnknownBase));
        assert_eq!((north.link.take_request_count("/chunks/"), north.list_files("spool").len()), (0, 0));
    });
}

#[test]
fn paused_upload_does_not_block_the_maintenance_of_other_submissions() {
    run_with_cluster(async |cluster| {
        let (north, _) = create_backfilling_site(&cluster);
        let site = north.open().await;
        site.prepare(create_input(0, [0], 1)).await.unwrap();
        for _ in 0..2 {
            publish_round(&cluster, [0]).await;
        }
        // The first submission is stale, so maintenance asks for its state, and that request is never answered.
        north.link.set_single_fault("?base_version=0", Fault::Hang);
        let prepared = site.prepare_and_start_upload(create_input(2, 0..10, 1)).await.unwrap();
        timeout(north.options.timeout, site.maintain_spool()).await.expect("maintenance is blocked").unwrap();
        assert_eq!(list_site_receipts(&site).await[0].reason, Some(RefusalReason::StaleBase));
        cluster.close_and_verify_round(&[site.upload_and_commit(prepared).await.unwrap()]).await;
    });
}
