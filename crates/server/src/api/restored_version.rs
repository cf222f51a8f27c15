//! Keeps the highest version that a restore or a study began with after the data directory is emptied.
//!
//! The node records it in a file beside `node.toml`. The next restore or study exceeds it, even if the operator's
//! directory has no record of it and the clock is behind it.

use std::io::{self, ErrorKind};
use std::path::PathBuf;

use moefed_ledger::Ledger;
use moefed_platform::process::run_blocking;
use moefed_protocol::Version;
use serde::{Deserialize, Serialize};

use crate::node::NodeContext;

#[derive(Serialize, Deserialize)]
struct VersionRecord {
    cluster_id: String,
    version: Version,
}

fn get_record_path(context: &NodeContext) -> Option<PathBuf> {
    Some(context.config.bootstrap_tokens_file.as_ref()?.with_file_name("restored-version.json"))
}

/// Returns version 0 without a readable record of this cluster, so that a damaged file blocks no restore.
pub(super) async fn read_recorded_version(context: &NodeContext) -> Version {
    let Some(path) = get_record_path(context) else { return Version(0) };
    let (file_system, file_path) = (context.file_system.clone(), path.clone());
    let read_record =
        move || io::Result::Ok(serde_json::from_slice::<VersionRecord>(&file_system.read_file(&file_path)?)?);
    match run_blocking(read_record).await {
        Ok(record) if record.cluster_id == context.config.cluster_id => return record.version,
        Err(error) if error.kind() != ErrorKind::NotFound => {
            tracing::warn!(?path, %error, "cannot read the restored version")
        }
        _ => {}
    }
    Version(0)
}

/// Rewrites the file whenever the ledger's restored version exceeds the recorded one.
pub(crate) async fn track_restored_version(context: NodeContext) {
    let Some(path) = get_record_path(&context) else { return };
    let mut applied = context.ledger.consensus.subscribe_applied();
    let mut recorded_version = read_recorded_version(&context).await;
    loop {
        let version = context.ledger.read(Ledger::get_last_restored_version).unwrap_or_default();
        if version > recorded_version {
            recorded_version = version;
            let record = VersionRecord { cluster_id: context.config.cluster_id.clone(), version };
            let content = serde_json::to_vec(&record).expect("a string and an integer have a JSON form");
            let (file_system, file_path) = (context.file_system.clone(), path.clone());
            if let Err(error) = run_blocking(move || file_system.write_file_atomically(&file_path, &content)).await {
                tracing::warn!(?path, %version, %error, "cannot record the restored version");
            }
        }
        if applied.changed().await.is_err() {
            return;
        }
    }
}
