//! Passes the client's warnings and retries to Python's `moefed` logger, and shows the progress of a long download.
//!
//! The client's threads must not wait for the GIL, so they queue each message for the next thread that waits for a call.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use indicatif::{ProgressBar, ProgressDrawTarget, ProgressFinish, ProgressStyle};
use moefed_client::{Event, Observer};
use parking_lot::Mutex;
use pyo3::prelude::*;

const MAX_QUEUED_WARNING_COUNT: usize = 1000;
const DOWNLOAD_TEMPLATE: &str = "Downloading version {msg} {wide_bar} {percent}%, {eta} left";
/// A shorter download, as in most rounds, shows nothing.
const PROGRESS_DELAY: Duration = Duration::from_secs(8);

#[derive(Default)]
pub struct ClientLog {
    latest_retry: Mutex<Option<(Instant, String)>>,
    warnings: Mutex<Vec<String>>,
    download: Mutex<Option<ProgressBar>>,
}

impl Observer for ClientLog {
    fn observe(&self, event: &Event<'_>) {
        match event {
            Event::RequestRetried { request, cause } => {
                *self.latest_retry.lock() = Some((Instant::now(), format!("retrying {request}: {cause}")));
            }
            Event::DownloadStarted { version, stripe_count } => {
                let bar = ProgressBar::with_draw_target(Some(*stripe_count as u64), ProgressDrawTarget::hidden());
                let style = ProgressStyle::with_template(DOWNLOAD_TEMPLATE).expect("the template is valid");
                let bar = bar.with_style(style).with_message(version.to_string()).with_finish(ProgressFinish::AndClear);
                *self.download.lock() = Some(bar);
            }
            Event::StripeDownloaded { .. } => {
                let mut download = self.download.lock();
                download.iter().for_each(|bar| bar.inc(1));
                download.take_if(|bar| Some(bar.position()) >= bar.length());
            }
            _ => {}
        }
    }
}

/// The subscriber formats an event into a buffer, and writes that in one call.
impl io::Write for &ClientLog {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut warnings = self.warnings.lock();
        if warnings.len() < MAX_QUEUED_WARNING_COUNT {
            warnings.push(String::from_utf8_lossy(line).trim().into());
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn log_message(py: Python<'_>, level: &str, message: String) -> PyResult<()> {
    py.import("logging")?.call_method1("getLogger", ("moefed",))?.call_method1(level, (message,)).map(drop)
}

impl ClientLog {
    /// Returns a function that queues the warnings of its calling thread until that ends.
    pub fn create_thread_hook(self: &Arc<Self>) -> impl Fn() + use<> {
        let format = tracing_subscriber::fmt().without_time().with_level(false).with_target(false).with_ansi(false);
        let subscriber = format.with_max_level(tracing::Level::WARN).with_writer(self.clone()).finish();
        let dispatch = tracing::Dispatch::new(subscriber);
        move || std::mem::forget(tracing::dispatcher::set_default(&dispatch))
    }

    pub fn log_queued_warnings(&self, py: Python<'_>) -> PyResult<()> {
        let warnings = std::mem::take(&mut *self.warnings.lock());
        warnings.into_iter().try_for_each(|message| log_message(py, "warning", message))
    }

    /// Draws a bar if standard error is a terminal, and otherwise logs a line.
    pub fn show_download_progress(&self, py: Python<'_>) -> PyResult<()> {
        let Some(bar) = self.download.lock().clone().filter(|bar| bar.elapsed() >= PROGRESS_DELAY) else {
            return Ok(());
        };
        if bar.is_hidden() {
            bar.set_draw_target(ProgressDrawTarget::stderr());
        }
        if !bar.is_hidden() {
            return Ok(());
        }
        let (version, percent) = (bar.message(), 100 * bar.position() / bar.length().unwrap_or(1));
        log_message(py, "info", format!("downloading version {version}: {percent}%, {} s left", bar.eta().as_secs()))
    }

    pub fn log_retry_since(&self, py: Python<'_>, start: Instant) -> PyResult<()> {
        let retry = self.latest_retry.lock().take_if(|(retried_at, _)| *retried_at >= start);
        retry.map_or(Ok(()), |(_, message)| log_message(py, "warning", message))
    }
}
