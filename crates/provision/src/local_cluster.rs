//! A cluster of node processes on this machine's loopback interface. No node is restarted unless the caller asks.

use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use moefed_client::{Admin, ClientOptions, StripeSource};
use moefed_protocol::config::NodeResources;
use moefed_protocol::privacy::PrivacyMode;
use moefed_protocol::{ModelLayout, Settings};

use crate::deployment::{get_admin_config_path, get_node_directory, get_site_config_path};
use crate::description::NodeDescription;
use crate::{Deployment, Description, LockedDeployment, NodeProcess, PortReservation};

const POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ListenerKind {
    Api,
    Peer,
}

/// Maps a node's index and an address that it listens on to the one that others connect to, such as a relay's.
pub type AddressMapper = Arc<dyn Fn(usize, ListenerKind, SocketAddr) -> io::Result<SocketAddr> + Send + Sync>;

/// An existing `data_directory` keeps its own nodes, sites and settings.
#[derive(Clone)]
pub struct LocalClusterOptions {
    /// The `moefed` executable.
    pub binary: PathBuf,
    pub data_directory: PathBuf,
    pub node_count: usize,
    pub site_count: usize,
    /// Nodes join this many zones in turn; 0 gives no zones.
    pub zone_count: usize,
    pub site_data_directory: Option<PathBuf>,
    pub privacy_mode: PrivacyMode,
    pub settings: Settings,
    pub resources: NodeResources,
    pub advertise: Option<AddressMapper>,
    /// Bounds each wait for the nodes.
    pub timeout: Duration,
}

impl LocalClusterOptions {
    pub fn new(binary: impl Into<PathBuf>, data_directory: impl Into<PathBuf>) -> Self {
        Self {
            binary: binary.into(),
            data_directory: data_directory.into(),
            node_count: 5,
            site_count: 8,
            zone_count: 0,
            site_data_directory: None,
            privacy_mode: PrivacyMode::Consortium,
            settings: Settings::default(),
            resources: NodeResources::default(),
            advertise: None,
            timeout: Duration::from_secs(120),
        }
    }
}

/// Dropping it kills every node.
pub struct LocalCluster {
    directory: PathBuf,
    timeout: Duration,
    nodes: Vec<(String, NodeProcess)>,
    _ports: Vec<PortReservation>,
}

impl LocalCluster {
    /// Starts the nodes, imports `model` unless the cluster exists, and waits until every node is ready.
    pub async fn start(
        options: LocalClusterOptions,
        layout: ModelLayout,
        model: Arc<dyn StripeSource>,
    ) -> Result<Self> {
        let cluster = Self::start_nodes(options)?;
        if !cluster.is_initialized() {
            cluster.initialize(layout, model).await?;
        }
        cluster.wait_until_ready().await?;
        Ok(cluster)
    }

    /// Provisions the directory unless that has been done, and starts the node processes.
    pub fn start_nodes(options: LocalClusterOptions) -> Result<Self> {
        moefed_platform::https::exempt_loopback_from_proxy();
        let directory = &options.data_directory;
        let ports =
            if Deployment::is_provisioned(directory) { reserve_ports(directory)? } else { provision(&options)? };
        Self::start_provisioned_nodes(options, ports)
    }

    /// Starts the node processes of a provisioned directory whose ports the caller has reserved.
    pub fn start_provisioned_nodes(options: LocalClusterOptions, ports: Vec<PortReservation>) -> Result<Self> {
        let directory = std::path::absolute(&options.data_directory)?;
        let deployment = Deployment::open(&directory)?;
        let mut nodes = Vec::new();
        for node in deployment.list_nodes() {
            let process = NodeProcess::new(options.binary.clone(), get_node_directory(&directory, &node.name));
            process.start()?;
            nodes.push((node.name, process));
        }
        Ok(Self { directory, timeout: options.timeout, nodes, _ports: ports })
    }

    pub fn is_initialized(&self) -> bool {
        Deployment::is_initialized(&self.directory)
    }

    /// Creates the cluster with `model` as version 0.
    pub async fn initialize(&self, layout: ModelLayout, model: Arc<dyn StripeSource>) -> Result<()> {
        let (mut deployment, admin) = (Deployment::open(&self.directory)?.lock()?, self.connect_admin()?);
        let config_path = self.get_admin_config_path();
        self.watch_nodes(async { deployment.initialize_cluster(&admin, &config_path, layout, model).await.map(drop) })
            .await
    }

    /// Fails if a node exits by itself meanwhile.
    pub async fn wait_until_ready(&self) -> Result<()> {
        let admin = self.connect_admin()?;
        let deadline = tokio::time::Instant::now() + self.timeout;
        self.watch_nodes(async {
            loop {
                let status = admin.get_status_summary().await?;
                let Some(node) = status.nodes.iter().find(|node| !node.ready) else { return Ok(()) };
                if tokio::time::Instant::now() >= deadline {
                    bail!("node {} is not ready after {:?}. {}", node.name, self.timeout, status.problems.join(" "));
                }
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        })
        .await
    }

    /// Runs `work` until it completes or a node exits.
    async fn watch_nodes(&self, work: impl Future<Output = Result<()>>) -> Result<()> {
        tokio::select! {
            result = work => result,
            description = self.wait_for_node_exit() => Err(anyhow!(description)),
        }
    }

    /// Waits until a node exits other than by [`Self::kill_node`], and describes the exit.
    pub async fn wait_for_node_exit(&self) -> String {
        loop {
            for (name, process) in &self.nodes {
                if let Some(status) = process.reap() {
                    let log = std::fs::read_to_string(process.get_log_path()).unwrap_or_default();
                    let last_line = log.lines().last().unwrap_or_default();
                    return format!(
                        "node {name} exited ({status}); {:?} ends with: {last_line}",
                        process.get_log_path()
                    );
                }
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    pub fn connect_admin(&self) -> Result<Admin> {
        let options = ClientOptions { timeout: self.timeout, ..ClientOptions::default() };
        Ok(Admin::connect(&self.get_admin_config_path(), options)?)
    }

    pub fn get_admin_config_path(&self) -> PathBuf {
        get_admin_config_path(&self.directory)
    }

    pub fn get_site_config_path(&self, index: usize) -> PathBuf {
        get_site_config_path(&self.directory, &format_site_name(index))
    }

    pub fn list_node_names(&self) -> Vec<String> {
        self.nodes.iter().map(|(name, _)| name.clone()).collect()
    }

    pub fn get_node(&self, name: &str) -> Result<&NodeProcess> {
        let node = self.nodes.iter().find(|(node_name, _)| node_name == name);
        node.map(|(_, process)| process).with_context(|| format!("the cluster has no node named {name:?}"))
    }

    pub fn get_node_data_directory(&self, name: &str) -> PathBuf {
        get_node_directory(&self.directory, name).join("data")
    }

    pub fn kill_node(&self, name: &str) -> Result<()> {
        self.get_node(name)?.kill()
    }

    pub fn start_node(&self, name: &str) -> Result<()> {
        self.get_node(name)?.start()
    }

    /// Kills every node. Everything acknowledged is already durable, so there is nothing to flush.
    pub fn stop(&self) -> Result<()> {
        self.nodes.iter().try_for_each(|(_, process)| process.kill())
    }
}

pub fn format_node_name(index: usize) -> String {
    format!("node-{index}")
}

pub fn format_site_name(index: usize) -> String {
    format!("site-{index:03}")
}

/// Returns the kits of the sites that [`format_site_name`] names, by index.
pub fn list_site_config_paths(directory: &Path) -> Vec<PathBuf> {
    let paths = (0..).map(|index| get_site_config_path(directory, &format_site_name(index)));
    paths.take_while(|path| path.exists()).collect()
}

fn reserve_ports(directory: &Path) -> Result<Vec<PortReservation>> {
    let deployment = Deployment::open(directory)?;
    let mut ports = Vec::new();
    for node in &deployment.get_description().nodes {
        for address in [node.get_api_listen_address(), node.get_peer_listen_address()] {
            let describe = || format!("cannot bind {address} for node {}; is the cluster already running?", node.name);
            ports.push(PortReservation::reserve(address).with_context(describe)?);
        }
    }
    Ok(ports)
}

fn provision(options: &LocalClusterOptions) -> Result<Vec<PortReservation>> {
    let mut ports = Vec::new();
    let mut nodes = Vec::new();
    for index in 0..options.node_count {
        let (api_port, peer_port) = (PortReservation::reserve_any()?, PortReservation::reserve_any()?);
        let advertise = |kind, address| options.advertise.as_ref().map_or(Ok(address), |map| map(index, kind, address));
        nodes.push(NodeDescription {
            capacity: None,
            name: format_node_name(index),
            zone: index.checked_rem(options.zone_count).map(|zone_index| format!("zone-{zone_index}")),
            api_address: advertise(ListenerKind::Api, api_port.address)?.into(),
            peer_address: advertise(ListenerKind::Peer, peer_port.address)?.into(),
            api_listen_address: Some(api_port.address),
            peer_listen_address: Some(peer_port.address),
            data_directory: None,
        });
        ports.extend([api_port, peer_port]);
    }
    let description = Description {
        nodes,
        settings: options.settings.clone(),
        resources: options.resources.clone(),
        site_state_directory: options.site_data_directory.as_ref().map(std::path::absolute).transpose()?,
        ..Description::default()
    };
    let site_names: Vec<_> = (0..options.site_count).map(format_site_name).collect();
    let (mut deployment, _) = LockedDeployment::provision(&options.data_directory, description, &[])?;
    deployment.create_sites(&site_names, Some(options.privacy_mode))?;
    Ok(ports)
}
