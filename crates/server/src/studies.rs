//! Runs the components of each study in this node's ledger, and removes the data of deleted studies; see
//! journal/studies.md.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use moefed_ledger::Ledger;
use moefed_platform::process::{run_blocking, spawn_essential};
use moefed_protocol::StudyIndex;
use moefed_store::BlobKey;
use tokio::sync::watch;
use tokio::time::sleep;

use crate::controller::Controller;
use crate::node::{Components, NodeContext};
use crate::shard::{LocalChunkLists, Shard};
use crate::{api, peer};

const CHUNK_LISTS_NAME: &str = "chunk-lists";
/// A write that was in flight at a study's deletion can leave a blob after any removal, so the removal is repeated.
const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(1);

/// The routers of the named studies that run on this node. They own the studies' components.
pub(crate) type StudyRouters = watch::Sender<BTreeMap<StudyIndex, Router>>;

pub(crate) fn get_chunk_lists_path(data_directory: &Path, study: StudyIndex) -> PathBuf {
    match study {
        StudyIndex::DEFAULT => data_directory.join(CHUNK_LISTS_NAME),
        _ => data_directory.join(format!("{CHUNK_LISTS_NAME}-{study}")),
    }
}

pub(crate) struct Supervisor {
    /// That of the default study.
    pub context: NodeContext,
    pub controller: Arc<Controller>,
    pub routers: StudyRouters,
    pub checks_invariants: bool,
}

impl Supervisor {
    /// Returns once the studies of the stored ledger run.
    pub async fn start(self) {
        self.update_studies().await;
        spawn_essential(run_maintenance(self.context.clone()));
        spawn_essential(async move {
            let mut applied = self.context.ledger.consensus.subscribe_applied();
            loop {
                self.update_studies().await;
                if applied.changed().await.is_err() {
                    return;
                }
            }
        });
    }

    async fn update_studies(&self) {
        let list_indexes = |ledger: &Ledger| Vec::from_iter(ledger.iterate_studies().skip(1).map(|(index, _)| index));
        let indexes = self.context.ledger.read(list_indexes);
        if self.routers.borrow().keys().eq(&indexes) {
            return;
        }
        self.routers.send_modify(|routers| routers.retain(|index, _| indexes.contains(index)));
        self.context.study_contexts.write().retain(|index, _| *index == StudyIndex::DEFAULT || indexes.contains(index));
        for index in indexes {
            if !self.routers.borrow().contains_key(&index)
                && let Some(context) = self.start_study(index).await
            {
                self.routers.send_modify(|routers| drop(routers.insert(index, api::build_study_router(context))));
            }
        }
        divide_sum_memory(&self.context);
    }

    /// Returns `None` if the study has been deleted meanwhile.
    async fn start_study(&self, study: StudyIndex) -> Option<NodeContext> {
        let Components { node, shard, admission, .. } = &*self.context;
        let lists_path = get_chunk_lists_path(&node.config.data_directory, study);
        let chunk_lists = LocalChunkLists::open(node.file_system.clone(), lists_path).await;
        let (ledger, rpc) = (self.context.ledger.start_study(study)?, self.context.rpc.create_study_rpc(study));
        let (storage, admission) = (shard.share_storage(study), admission.create_study_admission(study));
        let start_shard =
            |health| Shard::start(&node.config.resources, storage, chunk_lists, ledger.clone(), rpc.clone(), health);
        let context = Components::create_context(node.clone(), ledger.clone(), rpc.clone(), admission, start_shard);
        context.shard.rounds.sums.set_memory_limit(0);
        peer::register_handlers(&context);
        Controller::start(&context, Some(self.controller.clone()));
        context.shard.spawn_ledger_tasks(&context.ledger, self.checks_invariants);
        self.context.rpc.serve_study(&rpc);
        Some(context)
    }
}

/// Gives the unfinished studies half of `sum_memory_bytes` in equal parts, and half in proportion to their models' sizes.
/// A study gets its part only as the others free it.
fn divide_sum_memory(context: &NodeContext) {
    let (contexts, total_bytes) =
        (context.list_study_contexts(), context.config.resources.sum_memory_bytes.unwrap_or(u64::MAX));
    let get_weight = |ledger: &Ledger| match ledger.get_final_version() {
        Some(_) => 0,
        None => u128::from(ledger.get_version_bytes().max(1)),
    };
    let weights = Vec::from_iter(contexts.iter().map(|context| context.ledger.read(get_weight)));
    let (active_count, total_weight) = (weights.iter().filter(|it| **it > 0).count(), weights.iter().sum::<u128>());
    let used_bytes = contexts.iter().map(|context| context.shard.rounds.sums.get_memory_bytes()).sum::<u64>();
    for (context, weight) in contexts.iter().zip(weights) {
        let sums = &context.shard.rounds.sums;
        let share_bytes = match (weight, active_count) {
            (0, _) => 0,
            (_, 1) => total_bytes,
            _ => total_bytes / 2 / active_count as u64 + (u128::from(total_bytes / 2) * weight / total_weight) as u64,
        };
        let other_bytes = if contexts.len() > 1 { used_bytes.saturating_sub(sums.get_memory_bytes()) } else { 0 };
        sums.set_memory_limit(share_bytes.min(total_bytes.saturating_sub(other_bytes)));
    }
}

async fn run_maintenance(context: NodeContext) {
    loop {
        sleep(MAINTENANCE_INTERVAL).await;
        divide_sum_memory(&context);
        if context.ledger.read(Ledger::count_deleted_studies) > 0 {
            remove_deleted_data(&context).await;
        }
    }
}

async fn remove_deleted_data(context: &NodeContext) {
    let is_deleted = |study: &StudyIndex| context.ledger.read(|ledger| ledger.is_study_deleted(*study));
    for study in context.shard.replica.store.list_studies().into_iter().filter(is_deleted) {
        let store = context.shard.replica.store.select_study(study);
        for key in store.iterate_keys(BlobKey::MIN).chain(store.list_damaged_keys()) {
            store.remove(&key);
            tokio::task::consume_budget().await;
        }
        store.request_reclaim();
    }
    let (disk, directory) = (context.file_system.clone(), context.config.data_directory.clone());
    let names = run_blocking(move || disk.list_directory(&directory).unwrap_or_default()).await;
    crate::site_states::remove_deleted_contacts(context, &names).await;
    let studies = names.iter().filter_map(|name| name.strip_prefix(CHUNK_LISTS_NAME)?.strip_prefix('-')?.parse().ok());
    for study in Vec::from_iter(studies.filter(is_deleted)) {
        let (disk, path) = (context.file_system.clone(), get_chunk_lists_path(&context.config.data_directory, study));
        if let Err(error) = run_blocking(move || disk.remove_directory(&path)).await {
            tracing::debug!(%study, %error, "cannot remove the chunk lists of a deleted study");
        }
    }
}
