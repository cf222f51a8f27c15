//! A simulated machine: a host name, a disk, and processes that are restarted whenever they end.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use moefed_platform::simulation::{ProcessExit, SimulatedDisk, SimulatedProcess, Simulation};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

use crate::world::World;

const MAX_SHORT_DOWNTIME: Duration = Duration::from_millis(300);
const MAX_LONG_DOWNTIME: Duration = Duration::from_secs(4);

pub struct Machine {
    pub host: String,
    pub disk: Arc<SimulatedDisk>,
    pub state: Mutex<MachineState>,
}

#[derive(Default)]
pub struct MachineState {
    /// The current or most recent process of each study of a site. A node has one.
    pub processes: BTreeMap<usize, SimulatedProcess>,
    pub clock_offset_millis: i64,
    /// Power losses and wipes so far.
    pub data_loss_count: u64,
    /// Wipes, rollbacks and corruptions so far.
    pub damage_count: u64,
    pub is_destroyed: bool,
    pub is_sync_error_injected: bool,
    /// An outage keeps the process from restarting before this time.
    pub restart_at: Option<Instant>,
}

impl Machine {
    pub fn new(simulation: &Simulation, host: String) -> Self {
        Self { host, disk: simulation.create_disk(), state: Mutex::default() }
    }

    pub fn get_process(&self) -> Option<SimulatedProcess> {
        self.get_study_process(0)
    }

    pub fn get_study_process(&self, study_index: usize) -> Option<SimulatedProcess> {
        self.state.lock().processes.get(&study_index).cloned()
    }

    pub fn list_processes(&self) -> Vec<SimulatedProcess> {
        self.state.lock().processes.values().cloned().collect()
    }

    pub fn crash_process(&self) {
        self.list_processes().iter().for_each(SimulatedProcess::crash);
    }

    /// Runs the future from `create_main` in a new process after every crash, until it completes. Half of the crashes
    /// are power losses, which end the other processes too.
    pub async fn supervise(&self, world: &World, study_index: usize, create_main: impl Fn() -> BoxFuture<'static, ()>) {
        while !self.state.lock().is_destroyed {
            let process = world.simulation.start_process(&self.host);
            process.set_clock_offset_millis(self.state.lock().clock_offset_millis);
            self.state.lock().processes.insert(study_index, process.clone());
            if process.run(create_main()).await.is_some() {
                return;
            }
            match process.wait_for_exit().await {
                ProcessExit::Aborted(reason) if !self.state.lock().is_sync_error_injected => {
                    world.report_violation(format!("{} stopped without an fsync error: {reason}", self.host));
                }
                ProcessExit::Aborted(_) => world.count_event("stop after an fsync error"),
                ProcessExit::Crashed => {}
                ProcessExit::Panicked(_) => return,
            }
            if world.simulation.choose_bool(0.5) {
                world.count_event("power loss");
                self.crash_process();
                self.disk.lose_power();
                self.state.lock().data_loss_count += 1;
            }
            let max_downtime = if world.simulation.choose_bool(0.7) { MAX_SHORT_DOWNTIME } else { MAX_LONG_DOWNTIME };
            sleep(world.simulation.choose_duration(max_downtime) + Duration::from_millis(1)).await;
            let restart_at = self.state.lock().restart_at.take();
            if let Some(restart_at) = restart_at {
                sleep_until(restart_at).await;
            }
        }
    }
}
