//! A certificate authority and an echo server on loopback.

#![allow(dead_code)]

use std::net::SocketAddr;
use std::path::PathBuf;

use axum::Router;
use axum::extract::{ConnectInfo, DefaultBodyLimit};
use axum::routing::post;
use bytes::Bytes;
use http::Request;
use moefed_https_server::{ServerTls, serve_https};
use moefed_platform::{HttpsOptions, HttpsSetupError};
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair, date_time_ymd};
use tokio::net::TcpListener;
use tokio::task::JoinHandle;

pub struct Authority {
    directory: tempfile::TempDir,
    issuer: CertifiedIssuer<'static, KeyPair>,
}

impl Authority {
    pub fn create() -> Self {
        let mut parameters = CertificateParams::default();
        parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        parameters.distinguished_name.push(DnType::CommonName, "test authority");
        let issuer = CertifiedIssuer::self_signed(parameters, KeyPair::generate().unwrap()).unwrap();
        let authority = Self { directory: tempfile::tempdir().unwrap(), issuer };
        std::fs::write(authority.get_ca_file(), authority.issuer.pem()).unwrap();
        authority
    }

    pub fn get_ca_file(&self) -> PathBuf {
        self.directory.path().join("ca.pem")
    }

    /// Writes or replaces the certificate file and key file of `name`.
    pub fn issue_certificate(&self, name: &str, expiry_year: i32) -> (PathBuf, PathBuf) {
        let mut parameters = CertificateParams::new(["127.0.0.1".to_owned()]).unwrap();
        parameters.not_after = date_time_ymd(expiry_year, 1, 1);
        let key = KeyPair::generate().unwrap();
        let certificate = parameters.signed_by(&key, &self.issuer).unwrap();
        let write_file = |extension: &str, contents: String| {
            let path = self.directory.path().join(name).with_extension(extension);
            std::fs::write(path.with_extension("tmp"), contents).unwrap();
            std::fs::rename(path.with_extension("tmp"), &path).unwrap();
            path
        };
        (write_file("pem", certificate.pem()), write_file("key", key.serialize_pem()))
    }

    pub fn issue_server_tls(&self, expiry_year: i32) -> ServerTls {
        let (certificate_file, key_file) = self.issue_certificate("server", expiry_year);
        ServerTls { certificate_file, key_file, client_ca_file: None }
    }

    pub fn build_options(&self) -> HttpsOptions {
        HttpsOptions { ca_file: Some(self.get_ca_file()), ..HttpsOptions::default() }
    }
}

/// `/echo` returns the request body, `/length` its length, and `/client` the client's socket address.
pub fn build_router() -> Router {
    Router::new()
        .route("/echo", post(async |body: Bytes| body))
        .route("/length", post(async |body: Bytes| body.len().to_string()))
        .route("/client", post(async |client: ConnectInfo<SocketAddr>| client.0.to_string()))
        .layer(DefaultBodyLimit::disable())
}

pub async fn start_server(tls: ServerTls) -> (SocketAddr, JoinHandle<Result<(), HttpsSetupError>>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    (listener.local_addr().unwrap(), tokio::spawn(serve_https(listener, tls, build_router())))
}

pub fn build_request(address: SocketAddr, path: &str, body: impl Into<Bytes>) -> Request<Bytes> {
    Request::post(format!("https://{address}{path}")).body(body.into()).unwrap()
}
