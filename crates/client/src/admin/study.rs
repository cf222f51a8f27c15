//! Creates a cluster on the emptied nodes of an earlier one: for the next study, or with no backup of that one.

use std::collections::BTreeSet;
use std::sync::Arc;

use moefed_platform::process::get_unix_millis;
use moefed_protocol::admin::PreviousStudy;
use moefed_protocol::backup::choose_first_version;
use moefed_protocol::{NodeSpec, Version};

use super::{Admin, BackupDirectory, ClusterSpec, KnownAccounts};
use crate::{ClientError, Result, StripeSource};

/// What a restored or a new cluster takes over from the earlier ones with its id. Its ancestry is no part of that.
#[derive(Clone, Default)]
pub struct Predecessor {
    /// Merged with those of the backup, if there is one. They must have the caller as an active operator.
    pub accounts: KnownAccounts,
    /// Nodes of the earlier clusters. The new one refuses those that are not its members.
    pub nodes: Vec<NodeSpec>,
    /// The highest version that is known to have been published. It matters only if the clock is behind it.
    pub known_version: Version,
}

impl Predecessor {
    /// Returns the nodes other than `members` that this or `saved_nodes` names.
    pub(super) fn list_former_nodes(&self, members: &[NodeSpec], saved_nodes: Vec<NodeSpec>) -> Vec<NodeSpec> {
        let get_key = |node: &NodeSpec| (node.name.clone(), node.peer_address.clone());
        let mut keys: BTreeSet<_> = members.iter().map(get_key).collect();
        self.nodes.iter().cloned().chain(saved_nodes).filter(|node| keys.insert(get_key(node))).collect()
    }
}

impl Admin {
    /// Like [`Self::create_cluster`], with the accounts of `predecessor` and the sites' charges from `backup`. Returns the
    /// version of `model`.
    pub async fn start_next_study(
        &self,
        backup: &BackupDirectory,
        predecessor: &Predecessor,
        spec: ClusterSpec,
        model: Arc<dyn StripeSource>,
    ) -> Result<Version> {
        let ledger = backup.get_ledger();
        self.check_cluster_id(backup)?;
        if !ledger.is_finished {
            let message = "cannot start a study from this backup: its study was not finished; use the last backup, or \
                           restore this one, run `moefed study finish` and create a new one";
            return Err(ClientError::InvalidInput(message.into()));
        }
        let previous = PreviousStudy {
            final_version: ledger.version,
            restores: ledger.restores.clone(),
            earlier_first_versions: (ledger.earlier_first_versions.iter().copied().chain([ledger.first_version]))
                .filter(|version| ledger.restores.contains_key(version))
                .collect(),
            site_privacy: ledger.site_privacy.clone(),
            former_nodes: predecessor.list_former_nodes(&spec.nodes, backup.list_nodes().await?),
            ..PreviousStudy::default()
        };
        self.import_next_model(previous, predecessor, spec, model).await
    }

    /// Like [`Self::start_next_study`] without a backup.
    pub async fn recreate_cluster(
        &self,
        predecessor: &Predecessor,
        spec: ClusterSpec,
        model: Arc<dyn StripeSource>,
    ) -> Result<Version> {
        let former_nodes = predecessor.list_former_nodes(&spec.nodes, Vec::new());
        let previous = PreviousStudy { former_nodes, is_new_cluster: true, ..PreviousStudy::default() };
        self.import_next_model(previous, predecessor, spec, model).await
    }

    async fn import_next_model(
        &self,
        mut previous: PreviousStudy,
        predecessor: &Predecessor,
        mut spec: ClusterSpec,
        model: Arc<dyn StripeSource>,
    ) -> Result<Version> {
        self.check_former_nodes(&previous.former_nodes, &spec.nodes).await?;
        self.require_current_nodes("the next study").await?;
        let accounts = predecessor.accounts.list_accounts();
        spec.accounts = accounts.iter().map(|account| account.spec.clone()).collect();
        previous.account_states = accounts.into_iter().map(|account| (account.spec.name, account.state)).collect();
        previous.revoked_token_hashes = predecessor.accounts.get_revoked_token_hashes().clone();
        previous.next_first_version =
            choose_first_version(previous.final_version.max(predecessor.known_version), get_unix_millis());
        self.import_model(spec, Some(previous), model).await?;
        // After an interruption, the cluster keeps the version of the first call.
        Ok(self.get_round().await?.first_version)
    }
}
