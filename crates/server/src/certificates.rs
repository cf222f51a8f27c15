//! The expiry of the certificates that this node uses. The files are read each time, so a renewal shows at once.

use std::time::Duration;

use moefed_platform::process::{get_unix_millis, run_blocking};
use serde::{Deserialize, Serialize};
use x509_parser::pem::Pem;

use crate::node::NodeContext;

const SECONDS_PER_DAY: i64 = 86_400;
const WARNING_DAY_COUNT: i64 = 30;
const LOG_INTERVAL: Duration = Duration::from_secs(6 * 3600);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct CertificateExpiry {
    /// `api`, `peer` or `ca`.
    pub kind: String,
    /// Unix time at which the first certificate in the file expires.
    pub expires_at_seconds: i64,
}

impl CertificateExpiry {
    /// Returns a warning if the certificate has expired or soon will.
    pub fn format_warning(&self, node_name: &str) -> Option<String> {
        let remaining_seconds = self.expires_at_seconds - (get_unix_millis() / 1000) as i64;
        let state = match remaining_seconds.div_euclid(SECONDS_PER_DAY) {
            ..0 => "has expired".to_owned(),
            day_count @ 0..WARNING_DAY_COUNT => format!("expires within {} days", day_count + 1),
            _ => return None,
        };
        Some(format!("The {} certificate of {node_name} {state}: renew it. The node needs no restart.", self.kind))
    }
}

/// Omits a file that cannot be read: the listeners report that, and keep their previous certificates.
pub(crate) async fn read_expiries(context: &NodeContext) -> Vec<CertificateExpiry> {
    let context = context.clone();
    run_blocking(move || {
        let config = &context.config;
        let files = [
            ("api", &config.api_certificate.certificate_file),
            ("peer", &config.peer_certificate.certificate_file),
            ("ca", &config.ca_file),
        ];
        let expiries = files.into_iter().filter_map(|(kind, path)| {
            let contents = context.file_system.read_file(path).ok()?;
            let expiry_times = Pem::iter_from_buffer(&contents)
                .map_while(Result::ok)
                .filter_map(|pem| Some(pem.parse_x509().ok()?.validity().not_after.timestamp()));
            Some(CertificateExpiry { kind: kind.to_owned(), expires_at_seconds: expiry_times.min()? })
        });
        expiries.collect()
    })
    .await
}

pub(crate) async fn log_expiry_warnings(context: NodeContext) {
    loop {
        for warning in read_expiries(&context).await.iter().filter_map(|expiry| expiry.format_warning("this node")) {
            tracing::warn!("{warning}");
        }
        tokio::time::sleep(LOG_INTERVAL).await;
    }
}
