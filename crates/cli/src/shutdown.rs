//! Runs a command until it completes or the user stops it.

use anyhow::Result;
use tokio::signal::unix::{SignalKind, signal};

/// Returns `None` after SIGINT, SIGTERM or SIGHUP. `work` has then been dropped, so its destructors have run.
pub async fn run_until_signal<T>(work: impl Future<Output = Result<T>>) -> Result<Option<T>> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut hangup = signal(SignalKind::hangup())?;
    tokio::select! {
        biased;
        _ = terminate.recv() => Ok(None),
        _ = interrupt.recv() => Ok(None),
        _ = hangup.recv() => Ok(None),
        result = work => result.map(Some),
    }
}
