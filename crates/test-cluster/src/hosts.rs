//! Simulated hosts, each with a disk and a process that runs a service of type `S`.

use std::collections::BTreeMap;
use std::sync::Arc;

use moefed_platform::Transport;
use moefed_platform::simulation::{SimulatedDisk, SimulatedNetwork, SimulatedProcess, Simulation};
use parking_lot::Mutex;

use crate::config::format_host;

#[derive(Clone)]
pub struct HostedNode<S> {
    pub process: SimulatedProcess,
    pub disk: Arc<SimulatedDisk>,
    pub service: S,
}

pub struct Hosts<S> {
    pub simulation: Simulation,
    pub network: SimulatedNetwork,
    pub disks: Vec<Arc<SimulatedDisk>>,
    /// The latest process of each host, which may have ended.
    pub(crate) nodes: Mutex<BTreeMap<usize, HostedNode<S>>>,
}

impl<S: Clone> Hosts<S> {
    pub fn new(simulation: Simulation, host_count: usize) -> Self {
        let disks = (0..host_count).map(|_| simulation.create_disk()).collect();
        Self { network: simulation.create_network(), simulation, disks, nodes: Mutex::default() }
    }

    /// Starts a process on the host, in which `start` must start the service.
    pub async fn start_service<E>(
        &self,
        index: usize,
        start: impl AsyncFnOnce(&SimulatedProcess, Arc<SimulatedDisk>, Arc<dyn Transport>) -> Result<S, E>,
    ) -> Result<(), E> {
        let (host, disk) = (format_host(index), self.disks[index].clone());
        let process = self.simulation.start_process(&host);
        let service = start(&process, disk.clone(), self.network.create_transport(&host)).await?;
        self.nodes.lock().insert(index, HostedNode { process, disk, service });
        Ok(())
    }

    pub fn get_running_node(&self, index: usize) -> Option<HostedNode<S>> {
        self.nodes.lock().get(&index).filter(|node| node.process.is_alive()).cloned()
    }

    pub fn list_running_nodes(&self) -> Vec<usize> {
        (0..self.disks.len()).filter(|index| self.get_running_node(*index).is_some()).collect()
    }

    pub fn crash_node(&self, index: usize) {
        let node = self.nodes.lock().remove(&index);
        node.inspect(|node| node.process.crash());
    }

    pub fn cut_power(&self, indexes: impl IntoIterator<Item = usize>) {
        for index in indexes {
            self.crash_node(index);
            self.disks[index].lose_power();
        }
    }

    pub fn isolate_node(&self, index: usize) {
        (0..self.disks.len()).for_each(|other| self.network.partition_hosts(&format_host(index), &format_host(other)));
    }
}
