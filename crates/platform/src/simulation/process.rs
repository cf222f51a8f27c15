//! Simulated processes: groups of tasks that crash and pause together.

use std::any::Any;
use std::cell::RefCell;
use std::future::{Future, pending, poll_fn};
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::pin::pin;
use std::sync::Arc;
use std::task::{Poll, Waker};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::task::{AbortHandle, JoinHandle};

use super::{Simulation, wait_for_delay};

/// The wall clock at the start of every simulation: 2030-01-01.
const START_UNIX_MILLIS: u64 = 1_893_456_000_000;

thread_local! {
    static CURRENT_PROCESS: RefCell<Option<SimulatedProcess>> = const { RefCell::new(None) };
}

/// Returns the simulated process whose task is being polled.
pub fn get_current_process() -> Option<SimulatedProcess> {
    CURRENT_PROCESS.with_borrow(Clone::clone)
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ProcessExit {
    /// Ended by an injected crash.
    Crashed,
    /// Ended by `process::abort_process`, with its reason.
    Aborted(String),
    /// Ended by a panic, which fails the simulation.
    Panicked(String),
}

/// The payload that unwinds the task of a process that has ended in the middle of a poll.
struct ExitUnwind;

/// After a process has ended, none of its tasks is polled again, and its destructors cannot change a disk.
#[derive(Clone)]
pub struct SimulatedProcess(Arc<ProcessState>);

struct ProcessState {
    simulation: Simulation,
    name: String,
    exit: watch::Sender<Option<ProcessExit>>,
    control: Mutex<ProcessControl>,
}

#[derive(Default)]
struct ProcessControl {
    has_ended: bool,
    tasks: Vec<AbortHandle>,
    /// Present while the process is paused: the tasks to wake when it resumes.
    paused_tasks: Option<Vec<Waker>>,
    steps_until_crash: Option<u64>,
    clock_offset_millis: i64,
    max_blocking_delay: Duration,
}

impl SimulatedProcess {
    pub(super) fn new(simulation: Simulation, name: &str) -> Self {
        let control = Mutex::new(ProcessControl { max_blocking_delay: Duration::from_millis(2), ..Default::default() });
        Self(Arc::new(ProcessState { simulation, name: name.into(), exit: watch::Sender::new(None), control }))
    }

    pub fn get_name(&self) -> &str {
        &self.0.name
    }

    pub fn get_simulation(&self) -> &Simulation {
        &self.0.simulation
    }

    /// Spawns a task of this process. It is cancelled when the process ends.
    pub fn spawn<F: Future<Output: Send + 'static> + Send + 'static>(&self, future: F) -> JoinHandle<F::Output> {
        let (process, future) = (self.clone(), futures::FutureExt::boxed(future));
        let task = tokio::spawn(async move {
            match process.enter(future).await {
                Some(output) => output,
                None => pending().await,
            }
        });
        let mut control = self.0.control.lock();
        if control.has_ended {
            task.abort();
        } else {
            if control.tasks.len() == control.tasks.capacity() {
                control.tasks.retain(|task| !task.is_finished());
                let task_count = control.tasks.len();
                control.tasks.reserve(task_count);
            }
            control.tasks.push(task.abort_handle());
        }
        task
    }

    /// Runs `future` as a task of this process. Returns `None` if the process ends first.
    pub async fn run<F: Future<Output: Send + 'static> + Send + 'static>(&self, future: F) -> Option<F::Output> {
        self.spawn(future).await.ok()
    }

    /// Ends the process like SIGKILL: its disk keeps unsynced writes, unless it also loses power.
    pub fn crash(&self) {
        self.end(ProcessExit::Crashed);
    }

    /// Lets the process take `step_count` more steps and crashes it at the next. A step is a change to a disk, a sync,
    /// or the sending of a request or a reply. `None` cancels the crash.
    pub fn crash_after_steps(&self, step_count: Option<u64>) {
        self.0.control.lock().steps_until_crash = step_count;
    }

    /// Stops polling the tasks of the process, like SIGSTOP. Its clocks keep running.
    pub fn pause(&self) {
        self.0.control.lock().paused_tasks.get_or_insert_default();
    }

    pub fn resume(&self) {
        let paused_tasks = self.0.control.lock().paused_tasks.take();
        paused_tasks.into_iter().flatten().for_each(Waker::wake);
    }

    /// Shifts the wall clock of the process against the simulation's.
    pub fn set_clock_offset_millis(&self, offset_millis: i64) {
        self.0.control.lock().clock_offset_millis = offset_millis;
    }

    /// Sets the limit of the random duration of `run_blocking` and `run_compute`, initially 2 ms.
    pub fn set_max_blocking_delay(&self, delay: Duration) {
        self.0.control.lock().max_blocking_delay = delay;
    }

    pub fn is_alive(&self) -> bool {
        !self.0.control.lock().has_ended
    }

    pub fn get_exit(&self) -> Option<ProcessExit> {
        self.0.exit.borrow().clone()
    }

    pub async fn wait_for_exit(&self) -> ProcessExit {
        let mut receiver = self.0.exit.subscribe();
        let exit = receiver.wait_for(Option::is_some).await.ok().and_then(|exit| exit.clone());
        exit.expect("the process owns the sender")
    }

    pub(crate) fn get_unix_millis(&self) -> u64 {
        let unskewed_millis = START_UNIX_MILLIS + self.0.simulation.get_elapsed_time().as_millis() as u64;
        unskewed_millis.saturating_add_signed(self.0.control.lock().clock_offset_millis)
    }

    /// Runs `work` in one step of its own task, at a random point within its random duration.
    pub(crate) async fn run_blocking<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        let duration = self.0.simulation.choose_duration(self.0.control.lock().max_blocking_delay);
        let start_delay = self.0.simulation.choose_duration(duration);
        let task = self.run(async move {
            wait_for_delay(start_delay).await;
            let output = work();
            wait_for_delay(duration - start_delay).await;
            output
        });
        match task.await {
            Some(output) => output,
            None => pending().await,
        }
    }

    pub(crate) fn abort(&self, reason: &str) -> ! {
        self.end(ProcessExit::Aborted(reason.into()));
        resume_unwind(Box::new(ExitUnwind))
    }

    /// Counts a step of this process, which is the current one. Does not return if the crash is due.
    pub(super) fn count_step(&self) {
        let mut control = self.0.control.lock();
        match &mut control.steps_until_crash {
            Some(0) => {
                drop(control);
                self.crash();
                resume_unwind(Box::new(ExitUnwind))
            }
            Some(step_count) => *step_count -= 1,
            None => {}
        }
    }

    fn end(&self, exit: ProcessExit) {
        let mut control = self.0.control.lock();
        if std::mem::replace(&mut control.has_ended, true) {
            return;
        }
        let ended = std::mem::replace(&mut *control, ProcessControl { has_ended: true, ..Default::default() });
        drop(control);
        tracing::info!(process = self.0.name, ?exit, "process ended");
        ended.tasks.iter().for_each(AbortHandle::abort);
        self.0.exit.send_replace(Some(exit));
    }

    /// Polls and drops `future` with this process as the current one. Returns `None` once the process has ended.
    pub(super) async fn enter<F: Future>(&self, future: F) -> Option<F::Output> {
        let mut task = OwnedFuture { process: self, future: pin!(Some(future)) };
        poll_fn(|context| {
            match &mut *self.0.control.lock() {
                ProcessControl { has_ended: true, .. } => return Poll::Ready(None),
                ProcessControl { paused_tasks: Some(wakers), .. } => {
                    wakers.push(context.waker().clone());
                    return Poll::Pending;
                }
                _ => {}
            }
            let future = task.future.as_mut().as_pin_mut().expect("the future is present until it is dropped");
            let result = self.call_as_current(|| {
                self.0.simulation.count_poll();
                future.poll(context)
            });
            result.map_or(Poll::Ready(None), |poll| poll.map(Some))
        })
        .await
    }

    /// Calls `function` with this process as the current one. Returns `None`, and ends the process, if it unwinds.
    fn call_as_current<T>(&self, function: impl FnOnce() -> T) -> Option<T> {
        let previous_process = CURRENT_PROCESS.replace(Some(self.clone()));
        let result = catch_unwind(AssertUnwindSafe(function));
        CURRENT_PROCESS.set(previous_process);
        result.map_err(|payload| self.end(ProcessExit::Panicked(describe_panic(&*payload)))).ok()
    }
}

/// Runs the destructors of a future inside its process, so that a task which they spawn belongs to it.
struct OwnedFuture<'a, F> {
    process: &'a SimulatedProcess,
    future: std::pin::Pin<&'a mut Option<F>>,
}

impl<F> Drop for OwnedFuture<'_, F> {
    fn drop(&mut self) {
        self.process.call_as_current(|| self.future.set(None));
    }
}

/// Returns the message in the payload of a panic.
pub fn describe_panic(payload: &(dyn Any + Send)) -> String {
    let message = payload.downcast_ref::<String>().map(String::as_str).or(payload.downcast_ref::<&str>().copied());
    message.unwrap_or("no message").into()
}
