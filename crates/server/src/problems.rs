//! The conditions that delay rounds or need an operator, each with what it affects. An outage also says whether rounds
//! are blocked, and gives the first step of its runbook.

use std::collections::BTreeSet;
use std::fmt::Display;

use moefed_consensus::ArchiveStatus;
use moefed_ledger::Ledger;
use moefed_protocol::evaluation::{describe_unreported_metric, find_best_metric};
use moefed_protocol::{ModelLayout, NodeId, StripeIndex, StripePlacement, Version};

use crate::cluster_view::ClusterView;
use crate::connection_limit::describe_exceeded_limit;
use crate::data_path::DataPathStatus;
use crate::probes::{NodeProbes, Probe};

const MAX_LISTED_COUNT: usize = 12;

/// Joins the first items with commas, and counts the rest.
pub(crate) fn format_list<T: Display>(items: impl IntoIterator<Item = T>) -> String {
    let mut items = items.into_iter();
    let listed: Vec<_> = items.by_ref().take(MAX_LISTED_COUNT).map(|item| item.to_string()).collect();
    match items.count() {
        0 => listed.join(", "),
        remaining_count => format!("{} and {remaining_count} more", listed.join(", ")),
    }
}

/// Returns the most severe problems first.
pub(crate) fn list_problems(
    ledger: &Ledger,
    probes: &NodeProbes,
    voters: &BTreeSet<NodeId>,
    view: &ClusterView,
) -> Vec<String> {
    let mut problems = list_blocking_problems(ledger, probes, view);
    let has_space =
        |node| probes.find_probe(node).is_some_and(|it| it.report.can_write() && it.report.shard.unreserved_bytes > 0);
    let can_continue = problems.is_empty()
        && ledger.get_placement().stripes.iterate_distinct().all(|stripe| stripe.has_majority(has_space));
    let down_node_effect = if can_continue { " Rounds continue without it." } else { "" };
    problems.extend(view.digests.diverged_nodes.iter().map(|node| {
        let name = probes.get_name(*node);
        format!("The ledger of {name} has diverged from other nodes': follow the runbook MoefedLedgerDiverged.")
    }));
    problems.extend(ledger.iterate_reused_invitations().map(|site| {
        format!(
            "The invitation code of {site} was used twice, so its token may be someone else's: run `moefed account \
             invite {site} --replace`, and send the new code by another channel."
        )
    }));
    for (node, result) in probes.0.values() {
        match result {
            Ok(probe) if ledger.is_open() => problems.extend(describe_node(&node.name, probe, probes)),
            Ok(_) => {}
            Err(cause) => problems.push(format!(
                "{} is down ({cause}).{down_node_effect} Read its log and start it (runbook MoefedNodeDown).",
                node.name
            )),
        }
        if result.as_ref().is_ok_and(|probe| probe.report.feature_level.max(1) < ledger.get_feature_level().into()) {
            let (name, level) = (&node.name, ledger.get_feature_level());
            problems.push(format!("{name} does not support the cluster's feature level {level}: upgrade it."));
        }
        if result.is_ok() && view.slow_nodes.nodes.contains(&node.id) {
            problems.push(format!(
                "{} stores chunks later than the other replicas, so sites avoid it: check its network and disk.",
                node.name
            ));
        } else if result.is_ok() && view.blocking_nodes.nodes.contains(&node.id) {
            problems.push(format!(
                "{} stores chunks later than another replica, and submissions wait for it: check its network and disk.",
                node.name
            ));
        }
        let certificates = result.iter().flat_map(|probe| &probe.certificates);
        problems.extend(certificates.filter_map(|certificate| certificate.format_warning(&node.name)));
    }
    problems.extend(describe_voter_change(ledger, probes, voters));
    problems.extend(describe_substitutes(ledger, probes));
    problems.extend(describe_placement(ledger, probes));
    problems.extend(describe_lost_history(probes));
    problems.extend(describe_unreadable_history(probes));
    problems.extend(describe_merged_outliers(ledger));
    problems.extend(describe_best_metric(ledger));
    problems.extend(describe_outliers(ledger));
    if let Some(load) = view.load.plan.0.filter(|load| load.additional_node_count > 0) {
        problems.push(format!(
            "The cluster carries {:.0}% of the bytes that sites offer, so experts take turns. Nodes to add: {} (runbook \
             MoefedOverloaded).",
            100.0 * (1.0 + load.headroom),
            load.additional_node_count
        ));
    }
    if let Some(restore) = ledger.get_unconfirmed_restore() {
        let operator = &restore.operator;
        problems.push(format!(
            "The restored cluster serves no site until account {operator} runs `moefed backup confirm`."
        ));
    }
    let lost_keys = Vec::from_iter(ledger.get_lost_records().iter().filter_map(|(key, hash)| hash.map(|_| key)));
    if !lost_keys.is_empty() && ledger.is_open() {
        problems.push(format!(
            "The restore skipped {} damaged records, among them {}. `moefed backup repair DIRECTORY` copies them from an \
             intact backup.",
            lost_keys.len(),
            format_list(lost_keys.iter().take(8))
        ));
    }
    if ledger.is_paused() && !ledger.is_finished() {
        problems.push("Rounds are paused: the open round closes only on an operator's command.".to_owned());
    }
    problems
}

fn list_blocking_problems(ledger: &Ledger, probes: &NodeProbes, view: &ClusterView) -> Vec<String> {
    let mut problems = Vec::from_iter(describe_ledger(ledger, probes));
    if let Some(layout) = ledger.get_layout() {
        let describe_stripes = |is_available: &dyn Fn(NodeId) -> bool| {
            let stripes = ledger.get_placement().select_stripes(|stripe| !stripe.has_majority(is_available));
            describe_missing_majority(ledger, stripes, |_, node| is_available(node))
        };
        let is_writable = |node| probes.find_probe(node).is_some_and(|probe| probe.report.can_write());
        if let Some(description) = describe_stripes(&|node| probes.find_probe(node).is_some()) {
            problems.push(format!(
                "There is {description}. Submissions and rounds that need them are blocked. Start these nodes, and do \
                 not wipe or remove them. If they run, repair their links to the voters' peer ports (runbook MoefedStripesWithoutMajority)."
            ));
        } else if let Some(description) = describe_stripes(&is_writable) {
            problems.push(format!(
                "There is {description}, which are down or cannot write. Submissions and rounds that need them are \
                 blocked. Start these nodes or repair their disks, and do not wipe or remove them (runbook \
                 MoefedStripesWithoutMajority)."
            ));
        }
        problems.extend(describe_lost_chunks(ledger, layout, probes));
    }
    if let (Some(round), Some(cause)) = (ledger.get_closing_round(), &view.publication_delay) {
        problems.push(format!(
            "Round {round} is closed but not published: {cause}. The close of the next round is blocked. Start any \
             node that is down; if none is, add disk space, memory or nodes (runbook MoefedRoundLate)."
        ));
    }
    problems
}

fn describe_merged_outliers(ledger: &Ledger) -> Vec<String> {
    let mut outliers = ledger.list_merged_outliers().into_iter();
    let mut problems = Vec::from_iter(outliers.by_ref().take(MAX_LISTED_COUNT).map(|(site, (round, outlier))| {
        let previous_version = round.get_previous().unwrap_or_default();
        let remedy = match ledger.get_version(previous_version) {
            Some(_) => format!("`moefed model revert --version {previous_version}`"),
            None => format!("version {previous_version} is not retained, but a revert to an earlier one or a restore"),
        };
        format!(
            "Site {site} sent an outlier before enough other sites had submitted, so version {round} contains it: \
             {outlier}. Ask it to check its training; {remedy} undoes it (runbook MoefedOutlierMerged)."
        )
    }));
    if outliers.len() > 0 {
        problems.push(format!("Outliers of more sites were merged: {}.", format_list(outliers.map(|(site, _)| site))));
    }
    problems
}

fn describe_outliers(ledger: &Ledger) -> Vec<String> {
    let mut refusals = ledger.list_outlier_refusals().into_iter();
    let listed = refusals.by_ref().take(MAX_LISTED_COUNT);
    let mut problems: Vec<_> = listed
        .map(|(site, outlier)| {
            format!(
                "Site {site} was refused as an outlier: {outlier}. Ask it to check its learning rate and its counts \
             (runbook MoefedOutlierRefused)."
            )
        })
        .collect();
    if refusals.len() > 0 {
        problems.push(format!("More sites were refused as outliers: {}.", format_list(refusals.map(|(site, _)| site))));
    }
    problems
}

/// A site may report its metrics one by one, so those of the latest version do not show that one is missing.
fn describe_best_metric(ledger: &Ledger) -> Option<String> {
    let (name, _) = find_best_metric(ledger.get_settings()).filter(|_| ledger.find_best_version().is_none())?;
    let (_, sites) = ledger.get_open_evaluations().range(..ledger.get_latest_version()).next_back()?;
    let cause = describe_unreported_metric(name, sites.values().flat_map(|metrics| metrics.keys()));
    Some(format!("There is no best version: {cause}."))
}

/// A voter with a full disk still answers heartbeats, so the ledger can have a leader that commits nothing.
fn describe_full_voters(probes: &NodeProbes) -> Option<String> {
    let voters = &probes.find_probe(probes.find_leader()?)?.report.consensus.voters;
    let running_voters = || probes.iterate_probes().filter(|(node, _)| voters.contains(&node.id.0));
    let can_write = |probe: &Probe| !probe.report.consensus.is_disk_full && !probe.report.consensus.voters.is_empty();
    let full_voters = running_voters().filter(|(_, probe)| probe.report.consensus.is_disk_full);
    let full_names = format_list(full_voters.map(|(node, _)| &node.name));
    let writable_count = running_voters().filter(|(_, probe)| can_write(probe)).count();
    (!full_names.is_empty() && 2 * writable_count <= voters.len()).then(|| {
        format!(
            "No majority of the voters can write the ledger, so rounds are blocked: the disks of {full_names} are \
             full (runbook MoefedLedgerDiskFull)."
        )
    })
}

fn describe_ledger(ledger: &Ledger, probes: &NodeProbes) -> Option<String> {
    if probes.find_leader().is_some() {
        let import = (!ledger.is_open()).then(|| match ledger.is_default_study() {
            true => "The cluster is not open: the import of its model has not finished.".to_owned(),
            false => {
                "Its import has not finished. If that was interrupted, repeat the command or delete the study.".into()
            }
        });
        return describe_full_voters(probes).or(import);
    }
    let statuses = || probes.iterate_probes().map(|(_, probe)| &probe.report.consensus);
    let awaited_nodes: BTreeSet<_> = statuses().flat_map(|status| &status.waiting_for).map(|id| NodeId(*id)).collect();
    Some(if statuses().all(|status| status.term == 0) {
        "No node that answers has a ledger: create the cluster, or start the nodes that hold it.".to_owned()
    } else if awaited_nodes.is_empty() {
        "The ledger has no leader, so rounds are blocked until a majority of its voters is up. Start the nodes that \
         are down, and check that the nodes reach each other's peer ports (runbook MoefedNoQuorum)."
            .to_owned()
    } else {
        format!(
            "The ledger has no leader, so rounds are blocked: the restarted voters wait for {}. Start the missing \
             nodes or, if no disk was restored from an older image, run `moefed cluster resume \
             --no-disk-was-restored` (runbook MoefedNoQuorum).",
            format_list(awaited_nodes.into_iter().map(|node| probes.get_name(node)))
        )
    })
}

/// Names the groups of those `stripes` that are not available on a majority, and the nodes at fault.
pub(crate) fn describe_missing_majority(
    ledger: &Ledger,
    stripes: impl IntoIterator<Item = StripeIndex>,
    is_available: impl Fn(StripeIndex, NodeId) -> bool,
) -> Option<String> {
    let (mut groups, mut nodes) = (BTreeSet::new(), BTreeSet::new());
    for stripe in stripes {
        let placement = ledger.get_placement().get_stripe(stripe);
        if !placement.has_majority(|node| is_available(stripe, node)) {
            groups.insert(ledger.get_layout()?.get_stripe(stripe).group);
            nodes.extend(placement.iterate_holders().filter(|node| !is_available(stripe, *node)));
        }
    }
    let node_names = format_list(nodes.into_iter().filter_map(|node| Some(&ledger.get_node(node)?.name)));
    (!groups.is_empty()).then(|| format!("no majority of replicas for {} without {node_names}", format_list(groups)))
}

fn describe_lost_chunks(ledger: &Ledger, layout: &ModelLayout, probes: &NodeProbes) -> Vec<String> {
    let chunks: BTreeSet<_> = probes.iterate_probes().flat_map(|(_, probe)| &probe.report.shard.lost_chunks).collect();
    let chunks = Vec::from_iter(chunks);
    let submissions = chunks.chunk_by(|left, right| left.submission_id == right.submission_id);
    let descriptions = submissions.filter_map(|chunks| {
        let (id, record) = (chunks[0].submission_id, ledger.get_submission(&chunks[0].submission_id)?);
        let stripes =
            chunks.iter().map(|chunk| format!("stripe {} of {}", chunk.stripe, layout.get_stripe(chunk.stripe).group));
        Some(format!(
            "Round {} needs {} from submission {id}, which no reachable replica holds. Site {} uploads them again from \
             its spool when it next contacts the cluster. The round is blocked: start any node that is down, or ask the \
             site to submit again (runbook MoefedChunksLost).",
            record.round?,
            format_list(stripes),
            record.manifest.site
        ))
    });
    descriptions.take(MAX_LISTED_COUNT).collect()
}

fn describe_node(name: &str, probe: &Probe, probes: &NodeProbes) -> Vec<String> {
    let (shard, mut problems) = (&probe.report.shard, Vec::new());
    let consensus = &probe.report.consensus;
    let is_unsettled = !consensus.has_settled_role && consensus.archive.is_complete();
    if probes.find_leader().is_some() && (!probe.has_quorum || is_unsettled) {
        problems.push(format!("{name} has not caught up with the ledger or taken its role in it."));
    }
    problems.extend(probe.fencing_error.iter().map(|error| format!("{name} refuses all clients: {error}.")));
    if consensus.is_disk_full {
        problems.push(format!(
            "{name} cannot write its ledger or its archive of receipts and rounds: its disk has no free space or no \
             free inodes. Check `df` and `df -i`."
        ));
    }
    if probe.report.has_stalled_write() {
        problems
            .push(format!("{name} has a write that has not completed for seconds. Check its disk and file system."));
    }
    problems.extend(describe_archive(name, &consensus.archive, probe.has_quorum));
    let disk = &probe.report.disk;
    problems.extend(disk.write_error.iter().map(|error| format!("{name} cannot store chunks or weights: {error}.")));
    if let DataPathStatus::Failed(error) = &probe.report.data_path
        && disk.write_error.is_none()
    {
        problems.push(format!("{name} cannot receive, store and return a test chunk: {error}."));
    }
    if disk.publication_deficit_bytes > 0 {
        problems.push(format!(
            "{name} needs {} more bytes of disk space for the weights of the closed round (runbook MoefedDiskLow).",
            disk.publication_deficit_bytes
        ));
    }
    if disk.unverified_blob_count > 0 {
        problems
            .push(format!("{name} is verifying its store: {} chunks or weights remain.", disk.unverified_blob_count));
    }
    if disk.is_repair_blocked {
        problems.push(format!(
            "{name} lacks {} chunks or weights, and has no disk space for them (runbook MoefedDiskLow).",
            shard.missing_blob_count
        ));
    } else if shard.missing_blob_count > disk.lost_blob_count {
        problems.push(format!("{name} is fetching {} missing chunks or weights.", shard.missing_blob_count));
    }
    if shard.unreserved_bytes <= 0 {
        problems.push(format!(
            "{name} has no disk space for new submissions: add space or nodes, unpin versions or lower retained_rounds."
        ));
    }
    if probe.report.has_refused_for_space {
        problems.push(format!("{name} has recently told a site to wait, because its replicas lack disk space."));
    }
    problems.extend(probe.exceeded_connection_limit.map(|limit| describe_exceeded_limit(name, limit)));
    if shard.hash_mismatch_count > 0 {
        problems.push(format!(
            "{name} computed weights that differed from another replica's {} times: check its memory.",
            shard.hash_mismatch_count
        ));
    }
    problems
}

fn describe_archive(name: &str, archive: &ArchiveStatus, has_quorum: bool) -> Vec<String> {
    let effect = if has_quorum { " It serves rounds meanwhile." } else { "" };
    let ArchiveStatus { record_count, unchecked_count, missing_count, lost_count, .. } = *archive;
    let mut problems = Vec::new();
    if unchecked_count > 0 {
        problems.push(format!("{name} is verifying its archive: {unchecked_count} records remain.{effect}"));
    }
    if missing_count > 0 {
        problems
            .push(format!("{name} is fetching the archive: {missing_count} of {record_count} records remain.{effect}"));
    }
    if lost_count > 0 {
        problems.push(format!(
            "{name} lacks {lost_count} archive records that no reachable node has, among them {}. Rounds and backups go \
             on. `moefed backup repair DIRECTORY` copies them from an earlier backup.",
            format_list(&archive.lost_keys)
        ));
    }
    problems
}

fn describe_voter_change(ledger: &Ledger, probes: &NodeProbes, voters: &BTreeSet<NodeId>) -> Option<String> {
    let desired_voters = ledger.iterate_nodes().filter(|node| node.is_voter).map(|node| node.spec.id).collect();
    let outgoing_voters = voters - &desired_voters;
    let format_names = |nodes: &BTreeSet<NodeId>| format_list(nodes.iter().map(|node| probes.get_name(*node)));
    (ledger.is_open() && !outgoing_voters.is_empty()).then(|| {
        format!(
            "Keep these nodes running, because they still vote: {}. Their votes move once {} are up and have caught up.",
            format_names(&outgoing_voters),
            format_names(&desired_voters)
        )
    })
}

fn describe_missing_history(versions: BTreeSet<Version>) -> String {
    match versions.is_empty() {
        true => "some published rounds cannot be audited".to_owned(),
        false => format!("these versions cannot be downloaded or reverted to: {}", format_list(versions)),
    }
}

fn describe_unreadable_history(probes: &NodeProbes) -> Option<String> {
    let reports = probes.iterate_probes().map(|(node, probe)| (&node.name, probe.report.disk.clone()));
    let (names, reports): (Vec<_>, Vec<_>) = reports.filter(|(_, report)| report.unreadable_blob_count > 0).unzip();
    let effect = describe_missing_history(reports.into_iter().flat_map(|report| report.unreadable_versions).collect());
    (!names.is_empty()).then(|| {
        format!(
            "No running replica can read some old data, so {effect}. Moves of that data wait. Check the storage of {}, \
             and restart these nodes if their files were deleted (runbook MoefedCorruptData).",
            format_list(names)
        )
    })
}

fn describe_lost_history(probes: &NodeProbes) -> Option<String> {
    let effect = describe_missing_history(probes.list_lost_versions());
    let has_lost_blobs = probes.iterate_probes().any(|(_, probe)| probe.report.disk.lost_blob_count > 0);
    has_lost_blobs.then(|| {
        format!("Old data is damaged on every replica, so {effect}. Rounds go on (runbook MoefedCorruptData).")
    })
}

fn describe_substitutes(ledger: &Ledger, probes: &NodeProbes) -> Option<String> {
    let stripes = &ledger.get_placement().stripes;
    let nodes =
        stripes.iterate_distinct().flat_map(|stripe| stripe.substitutes.iter().chain(&stripe.former_substitutes));
    let names = format_list(BTreeSet::from_iter(nodes).into_iter().map(|node| probes.get_name(*node)));
    (!names.is_empty()).then(|| {
        format!(
            "{} stripes have substitutes on {names}, until their replicas have caught up or are replaced.",
            stripes.count_stripes(StripePlacement::has_any_substitutes)
        )
    })
}

fn describe_placement(ledger: &Ledger, probes: &NodeProbes) -> Vec<String> {
    let stripes = &ledger.get_placement().stripes;
    let is_stuck_on = |node, stripe: &StripePlacement| stripe.replica_move.is_none() && stripe.is_held_by(node);
    let moving_count = stripes.count_stripes(|stripe| stripe.replica_move.is_some());
    if moving_count > 0 {
        return vec![format!("{moving_count} stripes are moving to other nodes.")];
    }
    let retiring_nodes =
        ledger.iterate_nodes().filter(|node| !node.is_eligible() && ledger.is_open()).map(|node| node.spec.id);
    retiring_nodes
        .filter(|node| stripes.iterate_distinct().any(|stripe| is_stuck_on(*node, stripe)))
        .map(|node| {
            format!(
                "{} is out of service but still holds stripes: add a node if there is no spare, or if no other node \
                 has disk space for them in a suitable zone.",
                probes.get_name(node)
            )
        })
        .collect()
}
