//! The options of a client, and the events that it reports.

use std::sync::Arc;
use std::time::Duration;

use moefed_protocol::api::WeightsFormat;
use moefed_protocol::{Hash, Manifest, Receipt, StripeIndex, SubmissionId, Version};

use crate::{ClientError, Result};

/// The environment variable that names the study of a site's or an operator's configuration file.
pub const STUDY_VARIABLE: &str = "MOEFED_STUDY";

/// Replaces a file's `study` by `argument` or, without one, by [`STUDY_VARIABLE`] if that is set and not empty.
pub(crate) fn select_study(study: &mut Option<String>, argument: Option<String>) -> Result<()> {
    let variable = std::env::var_os(STUDY_VARIABLE).filter(|name| !name.is_empty());
    *study = argument.or(variable.map(|name| name.to_string_lossy().into())).or(study.take());
    let validate = |name: &String| moefed_protocol::limits::validate_name("study", name);
    study.iter().try_for_each(validate).map_err(|error| ClientError::InvalidInput(error.message))
}

#[derive(Clone)]
pub struct ClientOptions {
    /// A call fails once one of its requests has made no progress for this long. It does not limit the total time.
    pub timeout: Duration,
    pub observer: Option<Arc<dyn Observer>>,
    /// The format of a sync that names none. `Bf16` halves a site's downloads, and `Quantized` takes a tenth. They are off
    /// because the site then trains from rounded weights. Turn on `Quantized` where downloads take much of a round; see
    /// journal/quantization.md and journal/client-transfers.md.
    pub weights_format: WeightsFormat,
    /// The number of nodes that carry this client's stripes. They forward the stripes that none of them holds.
    pub max_direct_nodes: usize,
    /// The limit that the transport puts on the uplink.
    pub max_uplink_mbps: Option<f64>,
    /// Deltas up to this f32 size are spooled before their upload begins. Larger ones are encoded twice, so that the
    /// upload does not wait for the disk; see journal/site-encoding.md.
    pub max_single_pass_bytes: u64,
}

impl ClientOptions {
    /// In bytes per second.
    pub(crate) fn get_max_uplink_rate(&self) -> f64 {
        self.max_uplink_mbps.map_or(f64::INFINITY, |mbps| mbps * 125e3)
    }
}

impl Default for ClientOptions {
    fn default() -> Self {
        Self {
            timeout: Duration::from_secs(600),
            observer: None,
            weights_format: WeightsFormat::F32,
            max_direct_nodes: 128,
            max_uplink_mbps: None,
            max_single_pass_bytes: 64 << 20,
        }
    }
}

/// Receives events on the client's tasks, so it must not block.
pub trait Observer: Send + Sync {
    fn observe(&self, event: &Event<'_>);
}

#[derive(Clone, Debug)]
pub enum Event<'a> {
    /// One attempt at a request ended. `outcome` is the HTTP status, or why there was no response.
    RequestEnded {
        request: &'a str,
        address: &'a str,
        elapsed: Duration,
        outcome: Result<u16, &'a str>,
    },
    /// A request failed and will be sent again.
    RequestRetried {
        request: &'a str,
        cause: &'a str,
    },
    /// The cluster reported `version` as its latest, before any comparison with the high-water mark.
    VersionSeen {
        version: Version,
    },
    /// A download, an export or an audit begins. It starts again if retention releases `version` meanwhile.
    DownloadStarted {
        version: Version,
        stripe_count: usize,
    },
    StripeDownloaded {
        version: Version,
        stripe: StripeIndex,
        hash: Hash,
        encoded_bytes: u64,
    },
    /// The submission has its id, and its upload can begin. It is reported again when the submission resumes.
    SubmissionPrepared {
        submission_id: SubmissionId,
        manifest: &'a Manifest,
    },
    /// An upload or an import begins. The cluster already holds `total_bytes - missing_bytes`.
    UploadStarted {
        total_bytes: u64,
        missing_bytes: u64,
    },
    /// The chunk, or the imported stripe, is durable on a majority of its replicas.
    ChunkUploaded {
        stripe: StripeIndex,
        encoded_bytes: u64,
    },
    SubmissionDecided {
        receipt: &'a Receipt,
    },
}
