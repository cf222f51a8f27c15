//! The addresses of the cluster's nodes, which can outlast every node that the kit names.

use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::Result;
use moefed_client::PackageClient;
use moefed_platform::process::run_blocking;
use moefed_platform::{FileSystem, OsFileSystem};
use moefed_protocol::config::{ConnectionConfig, SiteConfig};
use moefed_record::{decode_record, encode_record};
use parking_lot::Mutex;

const RECORD_FORMAT: u32 = 1;

pub(crate) struct KnownNodes {
    path: PathBuf,
    kit: ConnectionConfig,
    addresses: Mutex<BTreeSet<String>>,
    refresh_lock: tokio::sync::Mutex<()>,
}

impl KnownNodes {
    /// A kit with other addresses, as after a restore, discards the stored nodes.
    pub fn load(path: PathBuf, kit: ConnectionConfig) -> Self {
        let stored: Option<(ConnectionConfig, BTreeSet<String>)> =
            std::fs::read(&path).ok().and_then(|record| decode_record(RECORD_FORMAT, &record).ok());
        let addresses = stored.filter(|(stored_kit, _)| *stored_kit == kit).map(|(_, addresses)| addresses);
        Self { path, kit, addresses: Mutex::new(addresses.unwrap_or_default()), refresh_lock: Default::default() }
    }

    fn is_in_kit(&self, address: &str) -> bool {
        self.kit.addresses.iter().any(|known| known.trim() == address)
    }

    fn is_known(&self, address: &str) -> bool {
        self.is_in_kit(address) || self.addresses.lock().contains(address)
    }

    pub fn extend_config(&self, config: &SiteConfig) -> SiteConfig {
        let mut config = config.clone();
        config.connection.addresses.extend(self.addresses.lock().iter().filter(|it| !self.is_in_kit(it)).cloned());
        config
    }

    /// Returns whether `address` is in the kit or belongs to a node. It asks the cluster only about an unknown one.
    pub async fn check_address(&self, address: &str, client: &PackageClient) -> Result<bool> {
        if !self.is_known(address) {
            self.refresh_nodes(client, || !self.is_known(address)).await?;
        }
        Ok(self.is_known(address))
    }

    /// `is_needed` is called once any concurrent refresh has ended.
    pub async fn refresh_nodes(&self, client: &PackageClient, is_needed: impl FnOnce() -> bool) -> Result<()> {
        let _refresh_guard = self.refresh_lock.lock().await;
        if !self.kit.connect_to_nodes || !is_needed() {
            return Ok(());
        }
        let addresses =
            BTreeSet::from_iter(client.fetch_cluster_info().await?.nodes.into_iter().map(|it| it.api_address));
        if std::mem::replace(&mut *self.addresses.lock(), addresses.clone()) != addresses {
            let (path, record) = (self.path.clone(), encode_record(RECORD_FORMAT, &(&self.kit, addresses)));
            run_blocking(move || OsFileSystem.write_file_atomically(&path, &record)).await?;
        }
        Ok(())
    }
}
