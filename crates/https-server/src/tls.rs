//! The server's certificate, and those of its clients.

use std::path::PathBuf;
use std::sync::Arc;

use moefed_platform::HttpsSetupError;
use moefed_platform::https::tls::{
    ALPN_HTTP1, ALPN_HTTP2, ReloadingConfig, build_file_error, build_provider, load_certificates, load_key, load_roots,
};
use rustls::ServerConfig;
use rustls::server::WebPkiClientVerifier;

#[derive(Clone, Debug)]
pub struct ServerTls {
    pub certificate_file: PathBuf,
    pub key_file: PathBuf,
    /// If set, every client must present a certificate signed by an authority in this file.
    pub client_ca_file: Option<PathBuf>,
}

pub(crate) fn load_server_config(tls: ServerTls) -> Result<ReloadingConfig<ServerConfig>, HttpsSetupError> {
    let paths = [&tls.certificate_file, &tls.key_file].into_iter().chain(&tls.client_ca_file).cloned().collect();
    ReloadingConfig::load(paths, move || {
        let verifier = match &tls.client_ca_file {
            Some(path) => WebPkiClientVerifier::builder_with_provider(load_roots(path)?.into(), build_provider())
                .build()
                .map_err(|error| build_file_error(path, error))?,
            None => WebPkiClientVerifier::no_client_auth(),
        };
        let mut config = ServerConfig::builder_with_provider(build_provider())
            .with_safe_default_protocol_versions()
            .expect("the provider supports the default protocol versions")
            .with_client_cert_verifier(verifier)
            .with_single_cert(load_certificates(&tls.certificate_file)?, load_key(&tls.key_file)?)
            .map_err(|error| build_file_error(&tls.key_file, error))?;
        config.alpn_protocols = vec![ALPN_HTTP2.into(), ALPN_HTTP1.into()];
        Ok(config)
    })
}

pub(crate) fn read_client_name(session: &rustls::ServerConnection) -> Option<Arc<str>> {
    let (_, certificate) = x509_parser::parse_x509_certificate(session.peer_certificates()?.first()?).ok()?;
    certificate.subject().iter_common_name().next()?.as_str().ok().map(Arc::from)
}
