//! Creates a cluster from a backup.

use moefed_platform::process::get_unix_millis;
use moefed_protocol::backup::{Restore, RestoreOutcome};
use moefed_protocol::{NodeSpec, Version};

use super::{Admin, BackupDirectory};
use crate::connection::Request;
use crate::{ClientError, Result};

impl Admin {
    /// Creates the cluster on empty `nodes` from `backup`, and returns the version that holds the backup's weights.
    /// After an interruption, the same call completes it.
    ///
    /// `version` must exceed every version that a site has seen. The default is the Unix time in seconds, which does so
    /// across any number of restores as long as rounds take more than a second.
    pub async fn restore_backup(
        &self,
        backup: &BackupDirectory,
        nodes: Vec<NodeSpec>,
        version: Option<Version>,
    ) -> Result<Version> {
        let (connection, ledger) = (self.get_operator()?, backup.get_ledger());
        if ledger.cluster_id != connection.cluster_id {
            return Err(ClientError::InvalidInput(format!(
                "the backup is of cluster {}, but the configuration is for cluster {}",
                ledger.cluster_id, connection.cluster_id
            )));
        }
        backup.verify_contents().await?;
        let version = version.unwrap_or(Version(get_unix_millis() / 1000));
        let restore = Restore { backup: ledger.clone(), nodes, version, operator_token_hash: connection.token_hash };
        let outcome: RestoreOutcome =
            connection.request_json(Request::post_json("/v1/cluster/restore".into(), &restore)).await?;
        self.import_backup(backup).await?;
        self.open_cluster().await?;
        Ok(outcome.version)
    }
}
