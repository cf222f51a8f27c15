//! A deterministic simulation of processes, disks and a network, on one thread and on paused tokio time.
//!
//! The seed decides every delay, fault and random number, so a run replays exactly. Time advances only when all tasks
//! are idle. The fault models are described in [`SimulatedProcess`], [`SimulatedDisk`] and [`SimulatedNetwork`].
//!
//! ```
//! use std::path::Path;
//! use moefed_platform::simulation::run_simulation;
//! use moefed_platform::{FileSystem, process};
//!
//! run_simulation(7, async |simulation| {
//!     let (node, disk) = (simulation.start_process("node"), simulation.create_disk());
//!     let file_system = disk.clone();
//!     let write = process::run_blocking(move || file_system.write_file_atomically(Path::new("/vote"), b"3"));
//!     node.run(write).await.expect("the process is alive").unwrap();
//!     node.crash();
//!     disk.lose_power();
//!     assert_eq!(disk.read_file(Path::new("/vote")).unwrap(), b"3");
//! });
//! ```

mod disk;
mod file;
mod network;
mod process;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};
use tokio::time::Instant;

pub use disk::{DiskSnapshot, SimulatedDisk};
pub use network::{NetworkFaults, SimulatedNetwork};
pub use process::{ProcessExit, SimulatedProcess, describe_panic, get_current_process};

/// What `process::get_core_count` returns in a simulation.
pub const CORE_COUNT: usize = 2;

/// More polls than this without any advance of time are reported as a livelock.
const MAX_POLLS_PER_INSTANT: u64 = 1_000_000;

/// Runs `main` in a process named "main" and returns its output. All other processes end with it.
///
/// # Panics
/// If a task of any process has panicked.
pub fn run_simulation<T>(seed: u64, main: impl AsyncFnOnce(Simulation) -> T) -> T {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    #[cfg(tokio_unstable)]
    builder.rng_seed(tokio::runtime::RngSeed::from_bytes(&seed.to_le_bytes()));
    let runtime = builder.enable_time().start_paused(true).build().expect("a runtime without I/O can be built");
    let _context = runtime.enter();
    let simulation = Simulation(Arc::new(SimulationState {
        start_time: Instant::now(),
        random: Mutex::new(SmallRng::seed_from_u64(seed)),
        processes: Mutex::default(),
        poll_counter: Mutex::new((0, Duration::ZERO)),
    }));
    let main_process = simulation.start_process("main");
    let output = runtime.block_on(main_process.enter(main(simulation.clone())));
    let processes = std::mem::take(&mut *simulation.0.processes.lock());
    for process in &processes {
        process.crash();
        if let Some(ProcessExit::Panicked(message)) = process.get_exit() {
            panic!("seed {seed}: process {} panicked: {message}", process.get_name());
        }
    }
    output.expect("the main process is not crashed")
}

#[derive(Clone)]
pub struct Simulation(Arc<SimulationState>);

struct SimulationState {
    start_time: Instant,
    random: Mutex<SmallRng>,
    processes: Mutex<Vec<SimulatedProcess>>,
    /// The number of polls, and the elapsed time at the last livelock check.
    poll_counter: Mutex<(u64, Duration)>,
}

impl Simulation {
    /// Starts a process without tasks. A restart is a new process on the same disk and addresses.
    pub fn start_process(&self, name: &str) -> SimulatedProcess {
        let process = SimulatedProcess::new(self.clone(), name);
        self.0.processes.lock().push(process.clone());
        process
    }

    pub fn create_disk(&self) -> Arc<SimulatedDisk> {
        Arc::new(SimulatedDisk::new(self.clone()))
    }

    pub fn create_network(&self) -> SimulatedNetwork {
        SimulatedNetwork::new(self.clone())
    }

    pub fn get_elapsed_time(&self) -> Duration {
        self.0.start_time.elapsed()
    }

    /// Returns a value that differs between two runs unless they made the same polls and random draws.
    pub fn get_fingerprint(&self) -> u64 {
        self.0.random.lock().clone().next_u64() ^ self.0.poll_counter.lock().0
    }

    pub fn generate_random_u64(&self) -> u64 {
        self.0.random.lock().next_u64()
    }

    /// Returns an index below `count`, which is positive.
    pub fn choose_index(&self, count: usize) -> usize {
        (self.generate_random_u64() % count as u64) as usize
    }

    /// Returns true with `probability`.
    pub fn choose_bool(&self, probability: f64) -> bool {
        probability > 0.0 && (self.generate_random_u64() as f64) < probability * u64::MAX as f64
    }

    /// Returns a whole number of milliseconds from zero to `limit`.
    pub fn choose_duration(&self, limit: Duration) -> Duration {
        Duration::from_millis(self.generate_random_u64() % (limit.as_millis() as u64 + 1))
    }

    fn count_poll(&self) {
        let mut counter = self.0.poll_counter.lock();
        counter.0 += 1;
        if counter.0.is_multiple_of(MAX_POLLS_PER_INSTANT) {
            let previous_time = std::mem::replace(&mut counter.1, self.get_elapsed_time());
            assert!(previous_time != counter.1, "livelock: {MAX_POLLS_PER_INSTANT} polls at {previous_time:?}");
        }
    }
}

/// Sleeps for `delay`. A zero delay costs no timer.
async fn wait_for_delay(delay: Duration) {
    if !delay.is_zero() {
        tokio::time::sleep(delay).await;
    }
}
