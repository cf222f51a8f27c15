//! Runs a client call on the site's runtime while Python waits without the GIL and handles signals.

use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError, sync_channel};
use std::time::{Duration, Instant};

use moefed_client::{ClientError, Event, Observer};
use parking_lot::Mutex;
use pyo3::prelude::*;
use tokio::runtime::Runtime;
use tokio::task::AbortHandle;

use crate::error::{MoefedError, convert_error};

/// The longest delay between a signal and its Python handler.
const SIGNAL_INTERVAL: Duration = Duration::from_millis(50);
/// A wait reports the latest retry once in this interval, so retries that soon succeed are not logged.
const RETRY_LOG_INTERVAL: Duration = Duration::from_secs(5);

/// Holds the latest retry for a waiting thread to log, because the client's threads must not wait for the GIL.
#[derive(Default)]
pub struct RetryLog(Mutex<Option<(Instant, String)>>);

impl Observer for RetryLog {
    fn observe(&self, event: &Event<'_>) {
        if let Event::RequestRetried { request, cause } = event {
            *self.0.lock() = Some((Instant::now(), format!("retrying {request}: {cause}")));
        }
    }
}

impl RetryLog {
    fn log_retry_since(&self, py: Python<'_>, start: Instant) -> PyResult<()> {
        let retry = self.0.lock().take_if(|(retried_at, _)| *retried_at >= start);
        if let Some((_, message)) = retry {
            py.import("logging")?.call_method1("getLogger", ("moefed",))?.call_method1("warning", (message,))?;
        }
        Ok(())
    }
}

/// The process that has a site's threads. A forked child has a copy of the site, but none of them.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct OwnerProcess(u32);

impl OwnerProcess {
    pub fn get_current() -> Self {
        Self(std::process::id())
    }

    pub fn is_current(self) -> bool {
        self == Self::get_current()
    }

    pub fn check_is_current(self) -> PyResult<()> {
        if self.is_current() {
            return Ok(());
        }
        Err(MoefedError::new_err(format!(
            "the site belongs to process {}, and cannot be used in a forked child such as a DataLoader worker",
            self.0
        )))
    }
}

/// A call in progress. Dropping it cancels the call.
pub struct Call<T> {
    receiver: Mutex<Receiver<Result<T, ClientError>>>,
    abort_handle: AbortHandle,
    owner: OwnerProcess,
    retry_log: Arc<RetryLog>,
}

impl<T: Send + 'static> Call<T> {
    pub fn start(
        runtime: &Runtime,
        retry_log: Arc<RetryLog>,
        future: impl Future<Output = Result<T, ClientError>> + Send + 'static,
    ) -> Self {
        let (sender, receiver) = sync_channel(1);
        let abort_handle = runtime.spawn(async move { _ = sender.send(future.await) }).abort_handle();
        Self { receiver: Mutex::new(receiver), abort_handle, owner: OwnerProcess::get_current(), retry_log }
    }

    /// Returns the result, which only one caller receives, or `None` once `timeout` has passed.
    pub fn wait_for(&self, py: Python<'_>, timeout: Duration) -> PyResult<Option<T>> {
        self.owner.check_is_current()?;
        let started_at = Instant::now();
        let mut logged_at = started_at;
        loop {
            let interval = SIGNAL_INTERVAL.min(timeout.saturating_sub(started_at.elapsed()));
            match py.detach(|| self.receiver.lock().recv_timeout(interval)) {
                Ok(result) => return result.map(Some).map_err(|error| convert_error(&error)),
                Err(RecvTimeoutError::Disconnected) => {
                    return Err(MoefedError::new_err(
                        "the call ended without a result: the site closed, or it panicked",
                    ));
                }
                Err(RecvTimeoutError::Timeout) => py.check_signals()?,
            }
            if started_at.elapsed() >= timeout {
                return Ok(None);
            }
            if logged_at.elapsed() >= RETRY_LOG_INTERVAL {
                self.retry_log.log_retry_since(py, std::mem::replace(&mut logged_at, Instant::now()))?;
            }
        }
    }

    pub fn wait(&self, py: Python<'_>) -> PyResult<T> {
        Ok(self.wait_for(py, Duration::MAX)?.expect("the timeout never passes"))
    }
}

impl<T> Drop for Call<T> {
    fn drop(&mut self) {
        if self.owner.is_current() {
            self.abort_handle.abort();
        }
    }
}

/// A call that runs while Python does other work. Its result is JSON.
#[pyclass(frozen, module = "moefed._native")]
pub struct Task(pub Call<String>);

#[pymethods]
impl Task {
    fn wait(&self, py: Python<'_>, timeout: Option<Duration>) -> PyResult<Option<String>> {
        self.0.wait_for(py, timeout.unwrap_or(Duration::MAX))
    }
}
