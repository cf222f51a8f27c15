//! A deployment directory: every file that provisioning generates for one cluster.
//!
//! ```text
//! admin.toml, ca.pem             the first operator and auditor
//! authority/                     the authorities' keys, the inventory, and the record of accounts and commands
//! nodes/NAME/                    everything that one node needs
//! sites/NAME.toml, ca.pem        one site's kit is its TOML file and ca.pem
//! accounts/NAME.toml, ca.pem     further operators and auditors
//! ```
//!
//! Provisioning again adds what is missing. It never changes an existing key, certificate, token or node id.

use std::collections::BTreeMap;
use std::fs::File;
use std::ops::Deref;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use moefed_platform::file_system::get_parent_directory;
use moefed_protocol::admin::{AccountSpec, Role};
use moefed_protocol::{NodeId, NodeSpec};
use serde::Serialize;

use crate::authority::{Authority, Listener};
use crate::description::NodeDescription;
use crate::files::create_private_directory;
use crate::inventory::{Inventory, get_inventory_path};
use crate::node_files::check_new_node_certificates;
use crate::{Description, ensure_input};

pub const DEFAULT_VALID_DAYS: u16 = 397;
pub(crate) const ACCOUNTS_DIRECTORY: &str = "accounts";

/// A deployment directory as it was when it was opened. Reading needs no lock, because files are replaced atomically.
pub struct Deployment {
    pub(crate) directory: PathBuf,
    pub(crate) inventory: Inventory,
}

/// A deployment directory that this process alone may change, until it is dropped.
pub struct LockedDeployment {
    pub(crate) deployment: Deployment,
    _lock: File,
}

impl Deref for LockedDeployment {
    type Target = Deployment;

    fn deref(&self) -> &Deployment {
        &self.deployment
    }
}

/// What one run of [`LockedDeployment::provision`] changed.
#[derive(Debug, Default, Serialize)]
pub struct ProvisionReport {
    pub new_nodes: Vec<String>,
    pub new_sites: Vec<String>,
    /// The addresses that the previous description gave to sites, and that this one lacks.
    pub retired_addresses: Vec<String>,
    /// The accounts whose files listed only addresses that the cluster no longer has.
    pub updated_accounts: Vec<String>,
}

impl Deployment {
    pub fn is_provisioned(directory: &Path) -> bool {
        get_inventory_path(directory).exists()
    }

    pub fn open(directory: &Path) -> Result<Self> {
        ensure_input!(
            Self::is_provisioned(directory),
            "{directory:?} has no authority/inventory.toml: use the directory that `moefed cluster provision` wrote"
        );
        Ok(Self { directory: directory.into(), inventory: Inventory::load(directory)? })
    }

    pub fn open_beside(admin_config_path: &Path) -> Result<Self> {
        Self::open(&find_deployment_directory(admin_config_path))
    }

    /// Returns `None` for a file that is in no deployment directory, or in one that this user cannot write.
    pub fn open_writable_beside(admin_config_path: &Path) -> Result<Option<Self>> {
        let directory = find_deployment_directory(admin_config_path);
        let metadata = get_authority_directory(&directory).metadata();
        // The owner could not read the files of any other user but root.
        let is_writable =
            metadata.is_ok_and(|metadata| [0, metadata.uid()].contains(&rustix::process::geteuid().as_raw()));
        (is_writable && Self::is_provisioned(&directory)).then(|| Self::open(&directory)).transpose()
    }

    /// Waits for any other command that is changing the directory, and reads it again.
    pub fn lock(self) -> Result<LockedDeployment> {
        let lock = lock_directory(&self.directory)?;
        Ok(LockedDeployment { deployment: Self::open(&self.directory)?, _lock: lock })
    }

    pub(crate) fn load_authority(&self, listener: Listener) -> Result<Authority> {
        Authority::load(&get_authority_directory(&self.directory), listener)
    }

    pub fn is_initialized(directory: &Path) -> bool {
        get_initialized_marker_path(directory).exists()
    }

    pub fn get_cluster_id(&self) -> &str {
        &self.inventory.cluster_id
    }

    pub fn get_description(&self) -> &Description {
        &self.inventory.description
    }

    /// Returns the nodes of the latest description.
    pub fn list_nodes(&self) -> Vec<NodeSpec> {
        self.inventory.description.nodes.iter().map(|node| self.inventory.nodes[&node.name].clone()).collect()
    }

    pub fn list_accounts(&self) -> Vec<AccountSpec> {
        self.inventory.accounts.values().cloned().collect()
    }
}

impl LockedDeployment {
    /// Creates the files that `description` and `site_names` require and that `directory` lacks.
    pub fn provision(
        directory: &Path,
        description: Description,
        site_names: &[String],
    ) -> Result<(Self, ProvisionReport)> {
        description.validate()?;
        check_new_node_certificates(directory, &description)?;
        let mut locked = if Deployment::is_provisioned(directory) {
            Deployment::open(directory)?.lock()?
        } else {
            Self::create(directory)?
        };
        let previous = std::mem::replace(&mut locked.deployment.inventory.description, description);
        let mut retired_addresses = previous.list_site_addresses();
        retired_addresses.retain(|address| !locked.inventory.description.has_api_address(address));
        let new_nodes = locked.assign_node_ids()?;
        // This precedes the first write of the inventory, so that the call after an interruption repeats it.
        let mut updated_accounts = locked.replace_trust_anchors(&previous)?;
        locked.write_admin_credentials()?;
        let new_sites = locked.create_accounts(site_names, Role::Site)?;
        updated_accounts.extend(locked.replace_retired_addresses(&retired_addresses)?);
        locked.update_public_authority()?;
        locked.write_node_files()?;
        Ok((locked, ProvisionReport { new_nodes, new_sites, retired_addresses, updated_accounts }))
    }

    fn create(directory: &Path) -> Result<Self> {
        let authority_directory = get_authority_directory(directory);
        create_private_directory(&authority_directory)?;
        let lock = lock_directory(directory)?;
        ensure_input!(
            !get_admin_config_path(directory).exists(),
            "{directory:?} has an admin.toml but no authority/inventory.toml: restore that file or use another directory"
        );
        let cluster_id = format!("{:016x}", rand::random::<u64>());
        for listener in [Listener::Api, Listener::Peer] {
            Authority::create(&authority_directory, listener, &cluster_id)?;
        }
        let inventory = Inventory {
            cluster_id,
            description: Description::default(),
            nodes: BTreeMap::new(),
            accounts: BTreeMap::new(),
        };
        let deployment = Self { deployment: Deployment { directory: directory.into(), inventory }, _lock: lock };
        deployment.save_inventory()?;
        Ok(deployment)
    }

    /// Returns the names of the new nodes.
    fn assign_node_ids(&mut self) -> Result<Vec<String>> {
        let inventory = &mut self.deployment.inventory;
        let mut new_names = Vec::new();
        for NodeDescription { name, zone, api_address, peer_address, .. } in &inventory.description.nodes {
            let known_node = inventory.nodes.get(name);
            let node = NodeSpec {
                id: known_node.map_or(NodeId(inventory.nodes.len() as u32), |node| node.id),
                name: name.clone(),
                zone: zone.clone(),
                api_address: api_address.to_string(),
                peer_address: peer_address.to_string(),
            };
            ensure_input!(
                known_node.is_none_or(|known_node| *known_node == node),
                "the zone or an address of node {name} has changed: describe it under a new name and remove the old node"
            );
            if inventory.nodes.insert(name.clone(), node).is_none() {
                new_names.push(name.clone());
            }
        }
        Ok(new_names)
    }

    pub(crate) fn save_inventory(&self) -> Result<()> {
        self.inventory.save(&self.directory)
    }
}

/// Returns the directory that holds `admin_config_path` or its link target, either directly or in its `accounts`
/// subdirectory. If none of them is provisioned, it returns the path's parent.
fn find_deployment_directory(admin_config_path: &Path) -> PathBuf {
    let paths = [admin_config_path.to_owned()].into_iter().chain(admin_config_path.canonicalize());
    let mut directories = paths.map(|path| {
        let directory = get_parent_directory(&path);
        let is_further_account = directory.ends_with(ACCOUNTS_DIRECTORY) && !Deployment::is_provisioned(directory);
        if is_further_account { get_parent_directory(directory) } else { directory }.to_owned()
    });
    let provisioned = directories.find(|directory| Deployment::is_provisioned(directory));
    provisioned.unwrap_or_else(|| get_parent_directory(admin_config_path).into())
}

pub fn get_admin_config_path(directory: &Path) -> PathBuf {
    directory.join("admin.toml")
}

pub fn get_site_config_path(directory: &Path, name: &str) -> PathBuf {
    directory.join("sites").join(format!("{name}.toml"))
}

pub fn get_node_directory(directory: &Path, name: &str) -> PathBuf {
    directory.join("nodes").join(name)
}

pub(crate) fn get_authority_directory(directory: &Path) -> PathBuf {
    directory.join("authority")
}

pub(crate) fn get_initialized_marker_path(directory: &Path) -> PathBuf {
    get_authority_directory(directory).join("initialized")
}

fn lock_directory(directory: &Path) -> Result<File> {
    let path = get_authority_directory(directory);
    let file = File::open(&path).with_context(|| format!("cannot open {path:?}"))?;
    if file.try_lock().is_err() {
        tracing::warn!(?directory, "waiting for another command that is changing the directory");
        file.lock().with_context(|| format!("cannot lock {path:?}"))?;
    }
    Ok(file)
}
