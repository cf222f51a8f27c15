//! How long a client's request waits before this node reads it. No [`super::queue::ServiceQueue`] contains it yet.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::time::{Instant, sleep, timeout};

use super::queue::{DELAY_LIFETIME, MAX_PROCESSING_DURATION};
use super::{Condition, LoadReport};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct ApiLag(Mutex<LagState>);

#[derive(Default)]
struct LagState {
    is_lagging: bool,
    lagged_at: Option<Instant>,
}

impl ApiLag {
    /// Times empty tasks on `api_runtime`, from another runtime. It never returns.
    pub async fn measure_lag(&self, api_runtime: &Handle) {
        loop {
            let mut task = api_runtime.spawn(async {});
            let is_timely = timeout(MAX_PROCESSING_DURATION, &mut task).await.is_ok();
            self.0.lock().is_lagging = !is_timely;
            if is_timely {
                sleep(SAMPLE_INTERVAL).await;
            } else {
                _ = task.await;
                self.0.lock().lagged_at = Some(Instant::now());
            }
        }
    }

    pub fn amend_report(&self, mut report: LoadReport) -> LoadReport {
        let LagState { is_lagging, lagged_at } = *self.0.lock();
        report.has_delayed_chunks |= is_lagging || lagged_at.is_some_and(|time| time.elapsed() < DELAY_LIFETIME);
        report.condition = report.condition.max(if is_lagging { Condition::Delayed } else { Condition::Healthy });
        report
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn runtime_that_runs_no_task_is_reported_as_delayed() {
        let stalled_runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        for (runtime, expected) in
            [(&Handle::current(), (Condition::Healthy, false)), (stalled_runtime.handle(), (Condition::Delayed, true))]
        {
            let lag = ApiLag::default();
            timeout(Duration::from_secs(1), lag.measure_lag(runtime)).await.unwrap_err();
            let report = lag.amend_report(LoadReport::default());
            assert_eq!((report.condition, report.has_delayed_chunks), expected);
        }
        stalled_runtime.shutdown_background();
    }
}
