//! One HTTPS request.

use moefed_platform::{HttpsOptions, HttpsTransport, Transport, TransportError};

/// Returns the response's body, whatever its status.
pub fn send_request(request: http::request::Builder, options: HttpsOptions) -> Result<String, TransportError> {
    let request = request.body(Default::default()).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let response = runtime.block_on(async { HttpsTransport::new(options).unwrap().send(request).await })?;
    Ok(String::from_utf8_lossy(response.body()).into_owned())
}
