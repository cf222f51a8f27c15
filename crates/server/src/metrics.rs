//! This node's Prometheus metrics, as read at each scrape.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use moefed_ledger::Ledger;
use moefed_platform::process::get_unix_millis;
use moefed_protocol::Version;
use moefed_protocol::evaluation::{SiteMetrics, compute_means};
use moefed_protocol::status::ShardReport;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;

use crate::cluster_view::ClusterView;
use crate::node::NodeContext;
use crate::probes::{NodeProbes, Probe, build_probe};
use crate::request_metrics::SingleLabel;

pub(crate) const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
const END_LINE: &str = "# EOF\n";
const QUORUM_HELP: &str = "1 if this node reaches a ledger quorum";
const READY_HELP: &str = "1 if this node has caught up and has nothing to repair";

/// A metric's name, help text and value.
type Sample<T> = (&'static str, &'static str, T);

pub(crate) async fn encode_metrics(context: &NodeContext) -> String {
    let (probe, mut outage_view) = (build_probe(context).await, None);
    // Without a quorum, no leader reports which nodes are down.
    if !probe.has_quorum && context.ledger.read(Ledger::is_open) {
        let (probes, mut view) = (NodeProbes::probe_nodes(context).await, context.view.get_current());
        let unwritable_probes = probes.iterate_probes().filter(|(_, probe)| !probe.report.can_write());
        let ClusterView { down_nodes, unwritable_nodes, .. } = Arc::make_mut(&mut view);
        *down_nodes = probes.0.keys().copied().filter(|node| probes.find_probe(*node).is_none()).collect();
        *unwritable_nodes = unwritable_probes.map(|(node, _)| node.id).collect();
        outage_view = Some(view);
    }
    let mut registry = Registry::with_prefix("moefed");
    let expiries = Family::<SingleLabel, Gauge>::default();
    for certificate in &probe.certificates {
        expiries.get_or_create(&[("certificate", certificate.kind.clone())]).set(certificate.expires_at_seconds);
    }
    registry.register("certificate_expiry_timestamp_seconds", "Unix time at which a certificate expires", expiries);
    let view = outage_view.clone().unwrap_or_else(|| context.view.get_current());
    for (name, help, value) in list_node_gauges(context, &probe, &view) {
        registry.register(name, help, ConstGauge::new(value));
    }
    let corrupt_count = probe.report.shard.corrupt_blob_count + probe.report.consensus.archive.corrupt_count;
    let help = "Stored chunks, weights and archive records that failed their checksum";
    registry.register("corrupt_blobs", help, ConstCounter::new(corrupt_count));
    let encode_study = |study: NodeContext| encode_study_metrics(&study, outage_view.as_deref());
    merge_families(
        [encode_registry(&registry)].into_iter().chain(context.list_study_contexts().into_iter().map(encode_study)),
    )
}

/// The format requires the series of one family to be adjacent, and to have one description.
fn merge_families(texts: impl Iterator<Item = String>) -> String {
    let (mut indexes, mut families) = (BTreeMap::new(), Vec::<String>::new());
    for text in texts {
        let (mut index, mut is_new) = (0, false);
        for line in text.split_inclusive('\n').filter(|line| *line != END_LINE) {
            if line.starts_with("# HELP ") {
                index = *indexes.entry(line.to_owned()).or_insert(families.len());
                is_new = index == families.len();
                families.extend(is_new.then(String::new));
            }
            if is_new || !line.starts_with('#') {
                families[index].push_str(line);
            }
        }
    }
    families.concat() + END_LINE
}

/// A named study's series have the label `study`. `outage_view` is set while no leader reports which nodes are down.
fn encode_study_metrics(context: &NodeContext, outage_view: Option<&ClusterView>) -> String {
    let name = context.ledger.read(|ledger| ledger.get_study_name().to_owned());
    let label = (!context.is_default_study()).then(|| ("study".into(), name.into()));
    let mut registry = Registry::with_prefix_and_labels("moefed", label.into_iter());
    let (shard, mut view) = (context.shard.get_report(), ClusterView::clone(&context.view.get_current()));
    if let Some(ClusterView { down_nodes, unwritable_nodes, .. }) = outage_view.cloned() {
        (view.down_nodes, view.unwritable_nodes) = (down_nodes, unwritable_nodes);
    }
    context.metrics.register_families(&mut registry);
    context.ledger.read(|ledger| register_outliers(&mut registry, ledger));
    if outage_view.is_none() {
        // A scrape asks no other node, so a site without an agent is `ready` even if it withholds its training.
        crate::site_states::SiteStates::collect(context, &Default::default()).register_metrics(&mut registry);
    }
    let (evaluations, best) =
        context.ledger.read(|ledger| (ledger.get_open_evaluations().clone(), ledger.find_best_version()));
    register_evaluations(&mut registry, &evaluations);
    if let Some(best) = best {
        registry.register("best_version", "The best version by best_metric", ConstGauge::new(best.version.0 as f64));
    }
    for (name, help, value) in context.ledger.read(|ledger| list_study_gauges(ledger, &view, &shard)) {
        registry.register(name, help, ConstGauge::new(value));
    }
    for (name, help, value) in list_counters(&shard) {
        registry.register(name, help, ConstCounter::new(value));
    }
    encode_registry(&registry)
}

/// Returns only what `/readyz` tells anyone, for a caller whose token a node without a ledger cannot check.
pub(crate) fn encode_not_ready() -> String {
    let mut registry = Registry::with_prefix("moefed");
    registry.register("ready", READY_HELP, ConstGauge::new(0.0));
    registry.register("ledger_has_quorum", QUORUM_HELP, ConstGauge::new(0.0));
    encode_registry(&registry)
}

fn encode_registry(registry: &Registry) -> String {
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, registry).expect("writing to a string cannot fail");
    text
}

/// Each series has its value in the newest version that has a report of it.
fn register_evaluations(registry: &mut Registry, evaluations: &BTreeMap<Version, SiteMetrics>) {
    let [means, versions, site_counts, site_values] = [
        ("evaluation_mean", "The mean of a reported metric, weighted by records"),
        ("evaluation_version", "The version that evaluation_mean scores"),
        ("evaluation_sites", "The number of sites in evaluation_mean"),
        ("evaluation_site_value", "A site's latest value of a metric"),
    ]
    .map(|(name, help)| {
        let family = Family::<Vec<(&'static str, String)>, Gauge<f64, AtomicU64>>::default();
        registry.register(name, help, family.clone());
        family
    });
    for (version, sites) in evaluations {
        for (metric, mean) in compute_means(sites) {
            let labels = vec![("metric", metric)];
            means.get_or_create(&labels).set(mean.mean);
            versions.get_or_create(&labels).set(version.0 as f64);
            site_counts.get_or_create(&labels).set(mean.site_count.into());
        }
        for (site, metrics) in sites {
            for (name, metric) in metrics.iter().filter(|(_, metric)| metric.get_cohort_statistic().is_none()) {
                site_values.get_or_create(&vec![("metric", name.clone()), ("site", site.clone())]).set(metric.value);
            }
        }
    }
}

fn register_outliers(registry: &mut Registry, ledger: &Ledger) {
    let refused_sites = Vec::from_iter(ledger.list_outlier_refusals().into_keys());
    let merged_sites = Vec::from_iter(ledger.list_merged_outliers().into_keys());
    for (name, help, sites) in [
        ("outlier_refused", "1 for a site refused as an outlier in this round or the last", refused_sites),
        ("outlier_merged", "1 for a site whose outlier is in one of the last four versions", merged_sites),
    ] {
        let family = Family::<SingleLabel, Gauge>::default();
        // This series distinguishes a cluster without outliers from a node without the metric.
        family.get_or_create(&[("site", String::new())]).set(0);
        for site in sites {
            family.get_or_create(&[("site", site.to_owned())]).set(1);
        }
        registry.register(name, help, family);
    }
}

fn list_study_gauges(ledger: &Ledger, view: &ClusterView, shard: &ShardReport) -> Vec<Sample<f64>> {
    let (time_ms, stripes) = (get_unix_millis(), &ledger.get_placement().stripes);
    let convert_to_seconds = |duration_ms: Option<u64>| duration_ms.unwrap_or(0) as f64 / 1000.0;
    let closing_round = ledger.get_closing_round().and_then(|round| ledger.get_round(round));
    let late_ms = closing_round.and_then(|round| Some(time_ms.saturating_sub(round.closed_at_ms?)));
    let publication_ms = ledger
        .get_round(ledger.get_latest_version())
        .and_then(|round| Some(round.published_at_ms?.saturating_sub(round.deadline_ms)));
    let load = view.load.plan.0.unwrap_or_default();
    let acknowledged_count = ledger.get_acknowledged_count();
    let is_writable = |node| !view.down_nodes.contains(&node) && !view.unwritable_nodes.contains(&node);
    let blocked_count = stripes.count_stripes(|stripe| !stripe.has_majority(is_writable));
    let moving_count = stripes.count_stripes(|stripe| stripe.replica_move.is_some());
    vec![
        ("version", "The latest published version", ledger.get_latest_version().0 as f64),
        ("rounds_paused", "1 while rounds are paused", ledger.is_paused().into()),
        (
            "submissions_expected",
            "0 in a pause, between campaigns and after the study",
            ledger.expects_submissions().into(),
        ),
        ("round_duration_seconds", "The round_duration setting", ledger.get_settings().round_duration.as_secs_f64()),
        ("round_remaining_seconds", "Time until the deadline", convert_to_seconds(ledger.get_remaining_ms(time_ms))),
        ("round_unpublished_seconds", "Time since the unpublished round closed, or 0", convert_to_seconds(late_ms)),
        ("close_to_publish_seconds", "Close-to-publish time of the latest round", convert_to_seconds(publication_ms)),
        ("close_delay_seconds", "How long the last close waited", convert_to_seconds(Some(load.close_delay_ms))),
        ("headroom_ratio", "Capacity over offered uploads in the last round, less 1", load.headroom),
        ("additional_nodes", "The further nodes that the offered uploads need", load.additional_node_count as f64),
        ("acknowledged_submissions", "Submissions in the open round", acknowledged_count as f64),
        ("pending_submissions", "Submissions begun and not committed", ledger.get_pending_count() as f64),
        ("stripes_without_majority", "Stripes with most replicas down or unable to write", blocked_count as f64),
        ("moving_stripes", "Stripes with a replica move in progress", moving_count as f64),
        ("missing_blobs", "Chunks and weights that this node has yet to fetch", shard.missing_blob_count as f64),
        ("sum_memory_bytes", "Memory of the running sums", shard.sum_bytes as f64),
        ("lost_chunks", "Chunks that a round needs and no reachable replica holds", view.lost_chunks.len() as f64),
    ]
}

fn list_node_gauges(context: &NodeContext, probe: &Probe, view: &ClusterView) -> Vec<Sample<f64>> {
    let (shard, consensus, admission) = (&probe.report.shard, &probe.report.consensus, &context.admission);
    // As in the status, a record without a hash is omitted, because it may be impossible to repair.
    let skipped_count = context
        .ledger
        .read(|ledger| ledger.iterate_studies().flat_map(|(_, it)| it.get_lost_records().values().flatten()).count());
    let lost_count = consensus.archive.lost_count + skipped_count as u64;
    vec![
        ("nodes", "Nodes in the cluster", context.ledger.read(|ledger| ledger.iterate_nodes().count()) as f64),
        ("down_nodes", "Nodes that miss heartbeats", view.down_nodes.len() as f64),
        ("diverged_nodes", "Nodes whose ledger differs from others'", view.digests.diverged_nodes.len() as f64),
        ("ready", READY_HELP, probe.is_ready().into()),
        ("ledger_has_quorum", QUORUM_HELP, probe.has_quorum.into()),
        ("ledger_is_leader", "1 on the ledger leader", consensus.is_leader.into()),
        ("ledger_term", "The ledger's Raft term", consensus.term as f64),
        ("ledger_applied_index", "The last applied log index", consensus.applied_index as f64),
        ("ledger_log_bytes", "Size of the ledger's log", consensus.log_bytes as f64),
        ("ledger_snapshot_bytes", "Size of the ledger's snapshot", consensus.snapshot_bytes as f64),
        ("ledger_disk_full", "1 while a ledger write waits for disk space or inodes", consensus.is_disk_full.into()),
        (
            "archive_records",
            "Records of receipts, rounds, actions and manifests",
            consensus.archive.record_count as f64,
        ),
        ("archive_unchecked_records", "Records yet to be verified", consensus.archive.unchecked_count as f64),
        ("archive_missing_records", "Records yet to be fetched", consensus.archive.missing_count as f64),
        ("archive_lost_records", "Records that no reachable node has", lost_count as f64),
        ("disk_available_bytes", "Free space on the data disk", shard.available_bytes as f64),
        ("disk_unreserved_bytes", "Disk space for new submissions", shard.unreserved_bytes as f64),
        ("store_bytes", "Size of the stored chunks and weights", shard.stored_bytes as f64),
        (
            "cache_memory_bytes",
            "Memory of cached weights and downloads",
            context.shard.replica.cache.get_cached_bytes() as f64,
        ),
        (
            "connection_limit_reached",
            "1 for 5 minutes after an excess connection",
            probe.exceeded_connection_limit.is_some().into(),
        ),
        ("upload_memory_bytes", "Memory reserved for request bodies", admission.uploads.get_reserved_bytes() as f64),
        ("download_memory_bytes", "Memory reserved for responses", admission.downloads.get_reserved_bytes() as f64),
    ]
}

fn list_counters(shard: &ShardReport) -> Vec<Sample<u64>> {
    vec![
        ("received_chunk_bytes", "Chunk bytes that this replica stored", shard.received_chunk_bytes),
        ("served_weights_bytes", "Weight bytes that this replica served", shard.served_weights_bytes),
        ("repaired_blobs", "Chunks and weights restored on this node", shard.repaired_blob_count),
        ("hash_mismatches", "Weights that differed from another replica's", shard.hash_mismatch_count),
    ]
}
