//! Shows a transfer's progress bar on a terminal, and says why the client is waiting when it keeps retrying.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use moefed_client::{Event, Observer};

const UPLOAD_TEMPLATE: &str = "Uploading {wide_bar} {decimal_bytes}/{decimal_total_bytes}, {eta} left";
const DOWNLOAD_TEMPLATE: &str = "Downloading version {msg} {wide_bar} {pos}/{len} stripes, {eta} left";
/// A failover takes less time than this, and is not worth a warning.
const WARNING_INTERVAL: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct ProgressObserver(Mutex<Progress>);

#[derive(Default)]
struct Progress {
    bar: Option<ProgressBar>,
    /// The time of the last warning, or of the first retry since the last progress.
    retrying_since: Option<Instant>,
}

/// The bar draws itself only if standard error is a terminal.
fn create_bar(template: &str, length: u64) -> ProgressBar {
    let style = ProgressStyle::with_template(template).expect("the template is valid");
    ProgressBar::new(length).with_style(style).with_finish(ProgressFinish::AndClear)
}

impl Progress {
    fn report_retry(&mut self, cause: &str) {
        if self.retrying_since.get_or_insert_with(Instant::now).elapsed() >= WARNING_INTERVAL {
            self.retrying_since = Some(Instant::now());
            self.bar.clone().unwrap_or_else(ProgressBar::hidden).suspend(|| tracing::warn!("retrying: {cause}"));
        }
    }

    fn advance_bar(&mut self, amount: u64) {
        self.retrying_since = None;
        self.bar.iter().for_each(|bar| bar.inc(amount));
        self.bar.take_if(|bar| Some(bar.position()) >= bar.length());
    }
}

impl Observer for ProgressObserver {
    fn observe(&self, event: &Event<'_>) {
        let mut progress = self.0.lock().expect("no observer panics");
        match *event {
            Event::DownloadStarted { version, stripe_count } => {
                progress.bar =
                    Some(create_bar(DOWNLOAD_TEMPLATE, stripe_count as u64).with_message(version.to_string()));
            }
            Event::UploadStarted { total_bytes, missing_bytes } => {
                progress.bar =
                    Some(create_bar(UPLOAD_TEMPLATE, total_bytes).with_position(total_bytes - missing_bytes));
            }
            Event::StripeDownloaded { .. } => progress.advance_bar(1),
            Event::ChunkUploaded { encoded_bytes, .. } => progress.advance_bar(encoded_bytes),
            Event::RequestRetried { cause, .. } => progress.report_retry(cause),
            _ => {}
        }
    }
}
