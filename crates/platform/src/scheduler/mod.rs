//! Runs a node's tasks on its main thread while that thread keeps up, and on a pool of workers while it does not.
//!
//! A work-stealing pool wakes a second thread for most events, and moves tasks away from their cached data. One thread
//! needs less CPU time for the same work, but cannot carry a burst. journal/node-scheduler.md has the measurements.
//!
//! Invariants:
//! - Aborting a task drops its future, and a panic reaches its `JoinHandle`, on either runtime.
//! - Neither runtime is ever shut down, because a task on one would panic when it polls a timer of the other.

mod overload;
mod wake_limiter;

use std::future::{Future, poll_fn};
use std::io;
use std::pin::Pin;
use std::sync::{Arc, OnceLock};
use std::task::Poll;
use std::thread::{self, ThreadId};
use std::time::Instant;

use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::task::JoinHandle;
use tokio_util::task::AbortOnDropHandle;

use self::overload::OverloadDetector;
use self::wake_limiter::WakeLimiter;
use crate::process::{get_core_count, propagate_join_error};

/// Large computations have their own threads. More async workers only add wake-ups.
const MAX_WORKER_COUNT: usize = 8;

static SCHEDULER: OnceLock<Scheduler> = OnceLock::new();

/// Returns a runtime with a worker for each core, up to a limit.
pub fn build_worker_pool() -> io::Result<Runtime> {
    Builder::new_multi_thread().worker_threads(get_core_count().min(MAX_WORKER_COUNT)).enable_all().build()
}

fn build_main_runtime(detector: Arc<OverloadDetector>) -> io::Result<Runtime> {
    let (limiter, parking_detector) = (Mutex::new(WakeLimiter::new(Instant::now())), detector.clone());
    let delay_wake_up = move || {
        // During an overload the main thread only passes events to the pool, and a delay would limit throughput.
        if !parking_detector.is_overloaded() {
            thread::sleep(limiter.lock().take_delay(Instant::now()));
        }
    };
    Builder::new_current_thread()
        .on_thread_park(delay_wake_up)
        .on_thread_unpark(move || detector.record_wake_up())
        .enable_all()
        .build()
}

/// Runs `future` on the calling thread, which becomes the main thread. A process can call this once, and should exit
/// afterwards: the tasks on the pool keep running.
pub fn run_with_scheduler<F: Future>(future: F) -> io::Result<F::Output> {
    assert!(SCHEDULER.get().is_none(), "run_with_scheduler was called twice");
    let detector = Arc::new(OverloadDetector::new());
    let (main_runtime, pool) = (build_main_runtime(detector.clone())?, build_worker_pool()?);
    let scheduler =
        SCHEDULER.get_or_init(|| Scheduler { main_thread: thread::current().id(), main_runtime, pool, detector });
    Ok(scheduler.main_runtime.block_on(future))
}

/// Spawns a task that moves between the main thread and the pool, if the process has a scheduler.
pub(crate) fn spawn_movable<F: Future<Output: Send> + Send + 'static>(future: F) -> JoinHandle<F::Output> {
    match SCHEDULER.get() {
        Some(scheduler) => scheduler.select_runtime().spawn(scheduler.run_movable(Box::pin(future))),
        None => tokio::spawn(future),
    }
}

/// Spawns a task that opens a socket, whose events always go to the runtime that opened it.
pub(crate) fn spawn_on_main_thread<F: Future<Output: Send> + Send + 'static>(future: F) -> JoinHandle<F::Output> {
    SCHEDULER.get().map_or_else(Handle::current, |scheduler| scheduler.main_runtime.handle().clone()).spawn(future)
}

/// Spawns hyper's tasks with [`spawn_movable`].
#[derive(Clone, Copy)]
pub struct MovableExecutor;

impl<F: Future<Output: Send> + Send + 'static> hyper::rt::Executor<F> for MovableExecutor {
    fn execute(&self, future: F) {
        spawn_movable(future);
    }
}

struct Scheduler {
    main_thread: ThreadId,
    main_runtime: Runtime,
    pool: Runtime,
    detector: Arc<OverloadDetector>,
}

impl Scheduler {
    fn select_runtime(&self) -> &Runtime {
        if self.detector.is_overloaded() { &self.pool } else { &self.main_runtime }
    }

    fn is_current_runtime_selected(&self) -> bool {
        match thread::current().id() == self.main_thread {
            true => !self.detector.detect_overload(),
            false => self.detector.is_overloaded(),
        }
    }

    /// Polls `future` in the calling task, and lends it to a second task whenever the other runtime is selected.
    async fn run_movable<F: Future<Output: Send> + Send + 'static>(
        &'static self,
        mut future: Pin<Box<F>>,
    ) -> F::Output {
        loop {
            if let Some(output) = self.poll_while_selected(future.as_mut()).await {
                return output;
            }
            let continuation = async move { self.poll_while_selected(future.as_mut()).await.ok_or(future) };
            match AbortOnDropHandle::new(self.select_runtime().spawn(continuation)).await {
                Ok(Ok(output)) => return output,
                Ok(Err(unfinished)) => future = unfinished,
                Err(error) => return propagate_join_error(error).await,
            }
        }
    }

    /// Returns `None` if `future` is woken while the other runtime is selected.
    async fn poll_while_selected<F: Future>(&self, mut future: Pin<&mut F>) -> Option<F::Output> {
        poll_fn(|context| match self.is_current_runtime_selected() {
            true => future.as_mut().poll(context).map(Some),
            false => Poll::Ready(None),
        })
        .await
    }
}
