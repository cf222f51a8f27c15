//! Runs a client call on the site's runtime while Python waits without the GIL and handles signals.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError, sync_channel};
use std::time::{Duration, Instant};

use moefed_client::ClientError;
use parking_lot::Mutex;
use pyo3::prelude::*;
use tokio::runtime::Runtime;
use tokio::task::AbortHandle;

use crate::error::{MoefedError, convert_error};
use crate::log::ClientLog;
use crate::site::Site;

/// The longest delay between a signal and its Python handler.
const SIGNAL_INTERVAL: Duration = Duration::from_millis(50);
/// A wait reports the latest retry once in this interval, so retries that soon succeed are not logged.
const RETRY_LOG_INTERVAL: Duration = Duration::from_secs(5);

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
    result: Arc<Mutex<Option<Result<T, ClientError>>>>,
    /// Disconnects when the call ends, with or without a result.
    completion: Mutex<Receiver<Infallible>>,
    abort_handle: AbortHandle,
    owner: OwnerProcess,
    log: Arc<ClientLog>,
}

fn create_missing_result_error() -> PyErr {
    MoefedError::new_err("the call ended without a result: the site closed, or it panicked")
}

impl<T: Send + 'static> Call<T> {
    pub fn start(
        runtime: &Runtime,
        log: Arc<ClientLog>,
        future: impl Future<Output = Result<T, ClientError>> + Send + 'static,
    ) -> Self {
        let ((sender, receiver), result) = (sync_channel(0), Arc::new(Mutex::new(None)));
        let output = result.clone();
        let task = runtime.spawn(async move {
            let value = future.await;
            *output.lock() = Some(value);
            drop(sender);
        });
        let (completion, owner) = (Mutex::new(receiver), OwnerProcess::get_current());
        Self { result, completion, abort_handle: task.abort_handle(), owner, log }
    }

    /// Returns false if `timeout` passes before the call ends. Several threads may wait at once.
    fn wait_for_completion(&self, py: Python<'_>, timeout: Duration) -> PyResult<bool> {
        self.owner.check_is_current()?;
        let started_at = Instant::now();
        let mut logged_at = started_at;
        loop {
            let interval = SIGNAL_INTERVAL.min(timeout.saturating_sub(started_at.elapsed()));
            let outcome = py.detach(|| self.completion.try_lock_for(interval).map(|it| it.recv_timeout(interval)));
            self.log.log_queued_warnings(py)?;
            if outcome == Some(Err(RecvTimeoutError::Disconnected)) || self.result.lock().is_some() {
                return Ok(true);
            }
            py.check_signals()?;
            if started_at.elapsed() >= timeout {
                return Ok(false);
            }
            if logged_at.elapsed() >= RETRY_LOG_INTERVAL {
                self.log.show_download_progress(py)?;
                self.log.log_retry_since(py, std::mem::replace(&mut logged_at, Instant::now()))?;
            }
        }
    }

    pub fn wait(self, py: Python<'_>) -> PyResult<T> {
        self.wait_for_completion(py, Duration::MAX)?;
        let result = self.result.lock().take().ok_or_else(create_missing_result_error)?;
        result.map_err(|error| convert_error(&error))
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
pub struct Task {
    pub call: Call<String>,
    /// The site's runtime, and so the call, would otherwise end with the caller's last reference to the site.
    pub _site: Py<Site>,
}

#[pymethods]
impl Task {
    /// Returns the result, as often as it is called, or `None` once `timeout` has passed.
    fn wait(&self, py: Python<'_>, timeout: Option<Duration>) -> PyResult<Option<String>> {
        if !self.call.wait_for_completion(py, timeout.unwrap_or(Duration::MAX))? {
            return Ok(None);
        }
        let result = self.call.result.lock();
        result.as_ref().ok_or_else(create_missing_result_error)?.as_ref().cloned().map(Some).map_err(convert_error)
    }
}
