//! Stops the nodes that still hold the cluster from before a restore.
//!
//! The restored cluster sends a notice to its former nodes and to its members that do not answer. A former node that
//! gets it refuses all requests, also after a restart. A member moves its data aside and restarts as an empty node.
//! Only a node that reaches a majority of its voters sends notices, so a single misplaced disk cannot stop a cluster.
//! An emptied member avoids older clusters, until it starts with the ledger of one again.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::path::Path;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use moefed_ledger::Ledger;
use moefed_platform::FileSystem;
use moefed_platform::process::{generate_random_u64, restart_process, run_blocking, spawn};
use moefed_protocol::backup::{Restore, create_running_node_error};
use moefed_protocol::{ApiError, NodeId, NodeSpec, Version};
use moefed_record::{decode_message, encode_message};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use crate::node::NodeContext;
use crate::peer_filter::{REJECTED_INCARNATIONS_PATH, create_superseded_error, parse_incarnation};

pub(crate) const NOTICE_PATH: &str = "/peer/restore-notice";
const NOTICE_INTERVAL: Duration = Duration::from_millis(250);
const MARKER_RETRY_INTERVAL: Duration = Duration::from_secs(1);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
/// A node without a ledger cannot compare versions, so it obeys only notices that persist for this long.
const MIN_NOTICE_DURATION: Duration = Duration::from_secs(5);
/// If this file exists at the start, the node's data moves aside.
const MARKER_PATH: &str = "ledger/superseded";
/// A former node's record of the version in the notice that it got.
const FORMER_NODE_MARKER_PATH: &str = "ledger/replaced";
/// The highest version in a member's notices, or `None` once that restore has been undone. It stays when the ledger
/// moves aside, and applies while any incarnation is rejected.
const MIN_VERSION_PATH: &str = "min-restored-version";
/// The nodes of the configuration with which the ledger was last found consistent.
const CONFIRMED_NODES_PATH: &str = "ledger/configured-nodes";

#[derive(Serialize, Deserialize)]
struct RestoreNotice {
    incarnation: Option<u64>,
    version: Version,
    /// The member that the restored cluster expects at the recipient's address.
    member: Option<NodeId>,
}

/// Returns the response of a node of any incarnation.
async fn send_request(context: NodeContext, address: String, body: Bytes) -> Option<http::Response<Bytes>> {
    let request = http::Request::post(format!("https://{address}{NOTICE_PATH}")).body(body).ok()?;
    timeout(REQUEST_TIMEOUT, context.peer_filter.unfiltered_transport.send(request)).await.ok()?.ok()
}

/// The node at `address` refuses the empty notice, and thereby names its incarnation.
async fn fetch_incarnation(context: &NodeContext, address: &str) -> Option<u64> {
    parse_incarnation(send_request(context.clone(), address.into(), Bytes::new()).await?.headers())
}

/// Fails if a former node answers and has a ledger.
pub(crate) async fn check_former_nodes(context: &NodeContext, restore: &Restore) -> Result<(), ApiError> {
    let check_node = async |node: &NodeSpec| {
        let is_running = restore.nodes.iter().all(|member| member.peer_address != node.peer_address)
            && fetch_incarnation(context, &node.peer_address).await.is_some();
        if is_running { Err(create_running_node_error(node)) } else { Ok(()) }
    };
    join_all(restore.former_nodes.iter().map(check_node)).await.into_iter().collect()
}

/// Fails if this node's cluster has been superseded, according to a notice or to the client's `restored_version`.
pub(crate) fn check_client_restore(context: &NodeContext, restored_version: Version) -> Result<(), ApiError> {
    // A client may know the restore of a deleted study whose name this one has.
    let get_version =
        if context.is_default_study() { Ledger::get_restored_version } else { Ledger::get_last_restored_version };
    let is_older = |ledger: &Ledger| ledger.get_layout().is_some() && get_version(ledger) < Some(restored_version);
    if restored_version > Version(0) && context.ledger.read_cluster(is_older) {
        return Err(create_superseded_error(restored_version));
    }
    if let Some(version) = context.peer_filter.get_min_restored_version()
        && is_older_than_restore(context, version)
    {
        return Err(ApiError::unavailable(format!(
            "this node has joined a cluster from before the restore as version {version}, according to the file \
             {MIN_VERSION_PATH} in its data directory"
        )));
    }
    context.peer_filter.check_not_superseded()
}

/// Fails if this node refuses every client, because its ledger may be from before a restore.
pub(crate) fn check_not_fenced(context: &NodeContext) -> Result<(), ApiError> {
    check_client_restore(context, Version(0)).and_then(|()| check_configured_nodes(context))
}

/// Fails if the configuration describes another cluster than the ledger does. A member of a restored cluster that has
/// its old disk could otherwise serve with the former majority, until a notice arrives.
pub(crate) fn check_configured_nodes(context: &NodeContext) -> Result<(), ApiError> {
    if context.peer_filter.configuration_check.get().is_some() {
        return Ok(());
    }
    let configured_nodes = &context.config.nodes;
    context.ledger.read_cluster(|ledger| {
        let iterate_voters = || ledger.iterate_nodes().filter(|node| node.is_voter);
        let unlisted_count = iterate_voters().filter(|voter| !configured_nodes.contains(&voter.spec)).count();
        if 2 * unlisted_count > iterate_voters().count()
            && let Some(node) = configured_nodes.iter().find(|node| !ledger.is_node_id_used(node.id))
        {
            return Err(ApiError::unavailable(format!(
                "this node's disk may be from before a restore: its node.toml lacks most voters, and lists the unknown \
                 node {}; after a restore, empty the data directory; otherwise restart it with its current node.toml, \
                 or add that node to the cluster",
                node.name
            )));
        }
        Ok(())
    })
}

/// Records that this ledger has passed [`check_configured_nodes`] with this configuration. The voters may then be
/// replaced by nodes that were provisioned later, which is no sign of a restore.
async fn confirm_configured_nodes(context: &NodeContext) -> io::Result<()> {
    let is_consistent = check_configured_nodes(context).is_ok();
    let (disk, path) = (context.file_system.clone(), context.config.data_directory.join(CONFIRMED_NODES_PATH));
    let (peer_filter, nodes) = (context.peer_filter.clone(), encode_message(&context.config.nodes));
    run_blocking(move || {
        let is_recorded = disk.read_file(&path).is_ok_and(|recorded_nodes| recorded_nodes == nodes);
        if is_consistent || is_recorded {
            peer_filter.configuration_check.get_or_init(|| ());
        }
        if is_consistent && !is_recorded { disk.write_file_atomically(&path, &nodes) } else { Ok(()) }
    })
    .await
}

/// A node that has not applied its first command cannot tell, and may be of a later incarnation.
fn is_older_than_restore(context: &NodeContext, version: Version) -> bool {
    context.ledger.read_cluster(|ledger| ledger.get_layout().is_some() && ledger.get_restored_version() < Some(version))
}

pub(crate) async fn send_notices(context: NodeContext) {
    let mut applied = context.ledger.consensus.subscribe_applied();
    while context.ledger.read_cluster(|ledger| ledger.get_layout().is_none()) && applied.changed().await.is_ok() {}
    if context.ledger.read_cluster(|ledger| context.config.nodes.iter().any(|node| !ledger.is_node_id_used(node.id)))
        && let Err(error) = confirm_configured_nodes(&context).await
    {
        tracing::warn!(%error, "cannot write {CONFIRMED_NODES_PATH}");
    }
    let Some(version) = context.ledger.read_cluster(Ledger::get_restored_version) else { return };
    loop {
        for (address, member) in list_recipients(&context) {
            let notice = RestoreNotice { incarnation: context.peer_filter.get_incarnation(), version, member };
            spawn(send_request(context.clone(), address, encode_message(&notice).into()));
        }
        sleep(NOTICE_INTERVAL).await;
    }
}

/// The leader notifies the nodes that are down. Without a leader, restarted voters notify the minority that they await.
fn list_recipients(context: &NodeContext) -> Vec<(String, Option<NodeId>)> {
    let (status, view) = (context.ledger.consensus.get_status(), context.view.get_current());
    context.ledger.read_cluster(|ledger| {
        let iterate_members = || ledger.iterate_nodes().map(|node| &node.spec);
        let silent_members = iterate_members().filter(|node| {
            (status.is_leader && view.down_nodes.contains(&node.id))
                || (status.has_polled_quorum && status.waiting_for.contains(&node.id.0))
        });
        let former_nodes = ledger.get_former_nodes().iter().filter(|node| {
            status.is_leader && iterate_members().all(|member| member.peer_address != node.peer_address)
        });
        let recipients = silent_members.map(|node| (node.peer_address.clone(), Some(node.id)));
        recipients.chain(former_nodes.map(|node| (node.peer_address.clone(), None))).collect()
    })
}

pub(crate) async fn handle_notice(context: NodeContext, body: Bytes) -> Result<(), ApiError> {
    let RestoreNotice { incarnation, version, member } =
        decode_message(&body).map_err(|error| ApiError::invalid_input(error.to_string()))?;
    if !context.peer_filter.is_other_incarnation(incarnation) {
        return Ok(());
    }
    let has_persisted = context.peer_filter.first_notice_at.get_or_init(Instant::now).elapsed() >= MIN_NOTICE_DURATION;
    let has_no_ledger = context.ledger.read_cluster(|ledger| ledger.get_layout().is_none());
    if !(is_older_than_restore(&context, version) || (has_no_ledger && has_persisted)) {
        return Ok(());
    }
    if context.peer_filter.superseding_version.set(version).is_ok() {
        tracing::error!(%version, "this node's disk is from before a restore, so it no longer serves from it");
        if member != Some(context.config.node_id) && !has_no_ledger {
            spawn(write_former_node_marker(context.clone(), version));
        }
    }
    if member != Some(context.config.node_id) {
        return Ok(());
    }
    // A node without a ledger may be leaving the later incarnation, unless it has rejected its own before.
    if !has_no_ledger || find_resumed_incarnation(&context).is_some() {
        // The unreached nodes of an earlier restore send notices too.
        if context.peer_filter.get_min_restored_version() <= Some(version) {
            write_data_file(&context, MIN_VERSION_PATH, encode_message(&Some(version))).await?;
        }
        record_rejected_incarnation(&context).await?;
    }
    let marker_path = context.config.data_directory.join(MARKER_PATH);
    let written = run_blocking(move || context.file_system.write_file_atomically(&marker_path, &[])).await;
    written.map_err(|error| ApiError::unavailable(format!("cannot write {MARKER_PATH}: {error}")))?;
    restart_process().await
}

/// Retries until the write succeeds, because a former node without the marker serves again after a restart.
async fn write_former_node_marker(context: NodeContext, version: Version) {
    for attempt_count in 1u64.. {
        let (disk, path) = (context.file_system.clone(), context.config.data_directory.join(FORMER_NODE_MARKER_PATH));
        let written = run_blocking(move || disk.write_file_atomically(&path, &encode_message(&version))).await;
        let Err(error) = written else { return };
        if attempt_count.is_power_of_two() {
            tracing::error!(%error, attempt_count, "cannot write {FORMER_NODE_MARKER_PATH}; retrying");
        }
        sleep(MARKER_RETRY_INTERVAL).await;
    }
}

/// Returns this node's incarnation if it was a rejected one at the start: an operator has then moved its ledger back.
fn find_resumed_incarnation(context: &NodeContext) -> Option<u64> {
    context.peer_filter.get_incarnation().filter(|id| context.peer_filter.rejected_incarnations.contains(id))
}

/// Applies the records of earlier notices. The call must return before the node receives requests or notices.
pub(crate) async fn load_restore_record(context: &NodeContext) {
    if context.peer_filter.rejected_incarnations.is_empty() {
        return;
    }
    let (disk, path) = (context.file_system.clone(), context.config.data_directory.join(MIN_VERSION_PATH));
    let record = run_blocking(move || decode_message(&disk.read_file(&path)?).map_err(io::Error::other)).await;
    // Like the rejected incarnations, an unreadable file is ignored.
    let min_version: Option<Version> =
        record.inspect_err(|error| tracing::warn!(%error, "cannot read {MIN_VERSION_PATH}")).unwrap_or_default();
    if let Some(incarnation) = find_resumed_incarnation(context) {
        accept_incarnation(context, incarnation).await;
    } else {
        min_version.into_iter().for_each(|version| _ = context.peer_filter.min_restored_version.set(version));
    }
}

/// Lets this node join and serve `incarnation` after later starts, until a notice rejects it again.
async fn accept_incarnation(context: &NodeContext, incarnation: u64) {
    let mut incarnations = context.peer_filter.rejected_incarnations.clone();
    incarnations.remove(&incarnation);
    if context.peer_filter.check_not_superseded().is_ok()
        && let Err(error) = write_data_file(context, MIN_VERSION_PATH, encode_message(&None::<Version>))
            .await
            .and(write_rejected_incarnations(context, incarnations).await)
    {
        tracing::warn!(%error, "cannot record that the restore has been undone");
    }
}

async fn record_rejected_incarnation(context: &NodeContext) -> Result<(), ApiError> {
    let mut incarnations = context.peer_filter.rejected_incarnations.clone();
    incarnations.extend(context.peer_filter.get_incarnation());
    write_rejected_incarnations(context, incarnations).await
}

async fn write_rejected_incarnations(context: &NodeContext, incarnations: BTreeSet<u64>) -> Result<(), ApiError> {
    write_data_file(context, REJECTED_INCARNATIONS_PATH, encode_message(&incarnations)).await
}

async fn write_data_file(context: &NodeContext, name: &str, contents: Vec<u8>) -> Result<(), ApiError> {
    let (disk, path) = (context.file_system.clone(), context.config.data_directory.join(name));
    let written = run_blocking(move || disk.write_file_atomically(&path, &contents)).await;
    written.map_err(|error| ApiError::unavailable(format!("cannot write {name}: {error}")))
}

/// An unreadable file does not prevent the start, because it matters only until the node has joined an incarnation.
pub(crate) fn read_rejected_incarnations(file_system: &dyn FileSystem, data_directory: &Path) -> BTreeSet<u64> {
    let incarnations = match file_system.read_file(&data_directory.join(REJECTED_INCARNATIONS_PATH)) {
        Err(error) if error.kind() == ErrorKind::NotFound => return BTreeSet::new(),
        result => result.and_then(|bytes| decode_message(&bytes).map_err(io::Error::other)),
    };
    incarnations
        .inspect_err(|error| tracing::warn!(%error, "cannot read {REJECTED_INCARNATIONS_PATH}"))
        .unwrap_or_default()
}

/// Returns the version of the restore or the study that has left this node out, if a notice of it ever arrived.
pub(crate) fn read_superseding_version(
    file_system: &dyn FileSystem,
    data_directory: &Path,
) -> io::Result<Option<Version>> {
    match file_system.read_file(&data_directory.join(FORMER_NODE_MARKER_PATH)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => decode_message(&result?).map(Some).map_err(io::Error::other),
    }
}

/// Moves the store and the ledger into a subdirectory if a notice has superseded them. They may be the only copy of
/// the rounds that the restore discarded, so only an operator deletes them.
pub(crate) fn move_superseded_data(file_system: &dyn FileSystem, data_directory: &Path) -> io::Result<()> {
    match file_system.read_file(&data_directory.join(MARKER_PATH)) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        result => result?,
    };
    let destination = data_directory.join(format!("superseded-{:016x}", generate_random_u64()));
    file_system.create_directory(&destination)?;
    let names = file_system.list_directory(data_directory)?;
    // The ledger is last, because the marker moves with it.
    for name in ["store", "ledger"].into_iter().filter(|name| names.iter().any(|existing| existing == name)) {
        file_system.rename(&data_directory.join(name), &destination.join(name))?;
        file_system.sync_directory(&destination)?;
        file_system.sync_directory(data_directory)?;
    }
    tracing::warn!(?destination, "moved the data from before the restore aside; delete it to free its space");
    file_system.remove_file(&destination.join(MARKER_PATH))
}
