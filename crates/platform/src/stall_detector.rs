//! Detects a file system that hangs without returning an error.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::timeout;

const STALL_TIMEOUT: Duration = Duration::from_secs(5);

/// Each stalled write holds a clone of the `Arc`.
#[derive(Default)]
pub struct StallDetector(Arc<()>);

impl StallDetector {
    /// Runs `write` to its end, and counts it as stalled from `STALL_TIMEOUT` on.
    pub async fn monitor_write<T>(&self, write: impl Future<Output = T>) -> T {
        let mut write = std::pin::pin!(write);
        if let Ok(output) = timeout(STALL_TIMEOUT, &mut write).await {
            return output;
        }
        let _stall_token = self.0.clone();
        write.await
    }

    pub fn has_stalled_write(&self) -> bool {
        Arc::strong_count(&self.0) > 1
    }
}
