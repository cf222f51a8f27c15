//! The operator: creates the cluster, acts at random during the faults, and afterwards does only what the manual asks.

use std::sync::Arc;
use std::time::Duration;

use moefed_client::{Admin, ClientError};
use moefed_platform::process::spawn;
use moefed_protocol::admin::AdminAction;
use moefed_protocol::status::{ClusterStatus, NodeStatus};
use moefed_protocol::{ErrorCode, Settings, Version};
use moefed_test_cluster::{OPERATOR, build_cluster_spec};
use tokio::time::{sleep, timeout};

use crate::model::build_layout;
use crate::scenario::choose_policy;
use crate::study::Study;
use crate::world::World;

const MAX_ACTION_INTERVAL: Duration = Duration::from_millis(2000);
const POLL_INTERVAL: Duration = Duration::from_millis(300);
/// How long the operator waits for a quorum before concluding that a destroyed voter prevents it.
const QUORUM_TIMEOUT: Duration = Duration::from_secs(6);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    CloseRound,
    PauseRounds,
    ChangePolicy,
    PinVersion,
    Revert,
    AddNode,
    DrainNode,
    RemoveNode,
    Audit,
}

impl Action {
    pub const ALL: &[Self] = &[
        Self::CloseRound,
        Self::PauseRounds,
        Self::ChangePolicy,
        Self::PinVersion,
        Self::Revert,
        Self::AddNode,
        Self::DrainNode,
        Self::RemoveNode,
        Self::Audit,
    ];
}

pub async fn create_cluster(world: Arc<World>) {
    let sites = world.sites.iter().map(|site| &site.host);
    let spec = build_cluster_spec(build_layout(), world.list_initial_nodes(), sites, world.scenario.settings.clone());
    match world.open_admin().create_cluster(spec, Arc::new(world.studies[0].initial_weights.clone())).await {
        Ok(()) => drop(world.studies[0].is_created.send_replace(true)),
        Err(error) => world.report_violation(format!("progress: cannot create the cluster: {error}")),
    }
}

pub async fn run_actions(world: Arc<World>) {
    world.wait_until_created().await;
    while !world.scenario.actions.is_empty() {
        sleep(world.simulation.choose_duration(MAX_ACTION_INTERVAL)).await;
        let (world, action) = (world.clone(), world.choose_item(&world.scenario.actions));
        spawn(async move {
            match perform_action(&world, action).await {
                Ok(()) => world.count_event(&format!("action {action:?}")),
                // The cluster's state may rule out an action that was chosen at random.
                Err(ClientError::Api(error))
                    if matches!(error.code, ErrorCode::Conflict | ErrorCode::NotFound | ErrorCode::Released) => {}
                Err(error) => world.report_violation(format!("{action:?} failed: {error}")),
            }
        });
    }
}

async fn perform_action(world: &Arc<World>, action: Action) -> Result<(), ClientError> {
    let study = &*world.choose_study();
    study.wait_until_created().await;
    let (admin, minimum) = (world.open_study_admin(study.name), study.history.lock().highest_version);
    let round = admin.get_round().await?;
    world.record_latest_version(study, OPERATOR, round.version, minimum);
    let version = Version(round.version.0.saturating_sub(world.choose_item(&[0, 1, 1, 2])));
    let name = world.nodes[world.choose_node()].host.clone();
    let request = match action {
        Action::CloseRound => AdminAction::CloseRound { round: round.open_round },
        Action::PauseRounds => world.choose_item(&[AdminAction::PauseRounds, AdminAction::ResumeRounds]),
        Action::ChangePolicy => {
            let settings = Settings { policy: choose_policy(&world.simulation), ..round.settings };
            study.history.lock().unconditional_settings.push(settings.clone());
            AdminAction::UpdateSettings { settings }
        }
        Action::PinVersion => {
            world.choose_item(&[AdminAction::PinVersion { version }, AdminAction::UnpinVersion { version }])
        }
        Action::Revert => AdminAction::RevertModel { version },
        Action::AddNode => {
            // Without a spare, this returns a drained node to service.
            let started_count = world.count_started_nodes();
            let index = if started_count < world.nodes.len() { started_count } else { world.choose_node() };
            if index == started_count {
                world.start_next_node();
            }
            AdminAction::AddNode { node: world.build_node_spec(index) }
        }
        Action::DrainNode => AdminAction::DrainNode { name },
        Action::RemoveNode => AdminAction::RemoveNode { name },
        Action::Audit if version == Version(0) => return Ok(()),
        Action::Audit => return audit_version(world, study, &admin, version).await,
    };
    tracing::info!(?request, "operator action");
    let record = admin.execute(request).await?;
    if action == Action::Revert {
        study.history.lock().reverts.extend(record.version.map(|published| (published, version)));
    }
    Ok(())
}

pub async fn audit_version(world: &World, study: &Study, admin: &Admin, version: Version) -> Result<(), ClientError> {
    let report = admin.audit(version).await?;
    if !report.matches {
        world.report_study_violation(
            study,
            format!("P3: the audit of version {version} failed: {:?}", report.mismatches),
        );
    }
    Ok(())
}

/// Resumes the rounds. Only if a node has been destroyed may the quorum need the operator's confirmation.
pub async fn restore_service(world: &World, admin: &Admin) -> Result<(), ClientError> {
    let resume_rounds = admin.execute(AdminAction::ResumeRounds);
    tokio::pin!(resume_rounds);
    loop {
        if let Ok(result) = timeout(QUORUM_TIMEOUT, &mut resume_rounds).await {
            return result.map(drop);
        }
        if world.nodes.iter().any(|node| node.state.lock().is_destroyed) {
            world.count_event("resumed on a majority");
            admin.resume_consensus().await?;
        }
    }
}

/// Undoes a pause that was still in transit when the faults stopped. Never returns unless a request fails.
pub async fn keep_rounds_running(admin: Admin) -> Result<(), ClientError> {
    loop {
        sleep(QUORUM_TIMEOUT).await;
        if admin.get_round().await?.remaining_ms.is_none() {
            admin.execute(AdminAction::ResumeRounds).await?;
        }
    }
}

/// Waits until every surviving node is ready, and the drained and destroyed ones have lost their stripes. With fewer
/// than three nodes in service no stripe can move, and a drain keeps nodes from their roles until a node is added.
pub async fn wait_until_settled(world: &World, admin: &Admin) -> Result<(), ClientError> {
    let is_destroyed = |node: &NodeStatus| world.nodes[node.id.0 as usize].state.lock().is_destroyed;
    let is_settled = |status: &ClusterStatus| {
        let (in_service, leaving): (Vec<_>, Vec<_>) =
            status.nodes.iter().partition(|node| !node.is_draining && !is_destroyed(node));
        let has_left = |node: &&NodeStatus| node.stripe_count == 0 && (node.ready || is_destroyed(node));
        let can_move_stripes = in_service.len() >= 3;
        let is_drain_stalled = !can_move_stripes && leaving.iter().any(|node| node.is_draining);
        let is_ready = |node: &&NodeStatus| {
            node.ready || (is_drain_stalled && node.shard.as_ref().is_some_and(|report| report.is_reconciled))
        };
        status.ledger_leader.is_some()
            && in_service.iter().all(is_ready)
            && (!can_move_stripes || leaving.iter().all(has_left))
    };
    loop {
        let status = admin.get_status().await?;
        if is_settled(&status) {
            let reports = status.nodes.iter().filter_map(|node| node.shard.as_ref());
            if reports.map(|report| report.hash_mismatch_count).sum::<u64>() > 0 {
                world.report_violation("P3: replicas computed different weights".into());
            }
            return Ok(());
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Summarizes the status for the report of a run that made no progress.
pub async fn describe_cluster(admin: &Admin) -> String {
    let Ok(Ok(status)) = timeout(QUORUM_TIMEOUT, admin.get_status()).await else { return "no status".into() };
    let unready_nodes: Vec<_> = status.nodes.iter().filter(|node| !node.ready).map(|node| &node.name).collect();
    format!(
        "version {}, open round {}, leader {:?}, not ready {unready_nodes:?}, problems {:?}",
        status.version, status.open_round, status.ledger_leader, status.problems
    )
}
