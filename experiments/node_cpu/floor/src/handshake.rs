//! Blocking TLS 1.3 handshakes on loopback, with AES-128-GCM. They finish before a measurement starts.

use std::fs;
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use rustls::crypto::CryptoProvider;
use rustls::crypto::aws_lc_rs::{cipher_suite, default_provider};
use rustls::pki_types::PrivatePkcs8KeyDer;
use rustls::{ClientConfig, ClientConnection, Connection, RootCertStore, ServerConfig, ServerConnection};

const SERVER_NAME: &str = "localhost";
const CERTIFICATE_FILE: &str = "certificate.der";
const KEY_FILE: &str = "key.der";

pub struct Credentials {
    client: Arc<ClientConfig>,
    server: Arc<ServerConfig>,
}

impl Credentials {
    pub fn create_files(directory: &Path) -> Result<()> {
        let certified_key = rcgen::generate_simple_self_signed([SERVER_NAME.to_owned()])?;
        fs::write(directory.join(CERTIFICATE_FILE), certified_key.cert.der())?;
        Ok(fs::write(directory.join(KEY_FILE), certified_key.signing_key.serialize_der())?)
    }

    pub fn load_files(directory: &Path) -> Result<Self> {
        let certificate = fs::read(directory.join(CERTIFICATE_FILE))?;
        let key = PrivatePkcs8KeyDer::from(fs::read(directory.join(KEY_FILE))?);
        let cipher_suites = vec![cipher_suite::TLS13_AES_128_GCM_SHA256];
        let provider = Arc::new(CryptoProvider { cipher_suites, ..default_provider() });
        let mut roots = RootCertStore::empty();
        roots.add(certificate.clone().into())?;
        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots)
            .with_no_client_auth();
        let mut server = ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(vec![certificate.into()], key.into())?;
        server.send_tls13_tickets = 0;
        (client.enable_secret_extraction, server.enable_secret_extraction) = (true, true);
        Ok(Self { client: client.into(), server: server.into() })
    }

    pub fn connect_session(&self, port: u16) -> Result<(TcpStream, Connection)> {
        let session = ClientConnection::new(self.client.clone(), SERVER_NAME.try_into()?)?;
        complete_handshake(TcpStream::connect((Ipv4Addr::LOCALHOST, port))?, session.into())
    }

    pub fn accept_session(&self, listener: &TcpListener) -> Result<(TcpStream, Connection)> {
        complete_handshake(listener.accept()?.0, ServerConnection::new(self.server.clone())?.into())
    }
}

fn complete_handshake(mut stream: TcpStream, mut session: Connection) -> Result<(TcpStream, Connection)> {
    stream.set_nodelay(true)?;
    while session.is_handshaking() || session.wants_write() {
        session.complete_io(&mut stream)?;
    }
    session.set_buffer_limit(None);
    stream.set_nonblocking(true)?;
    Ok((stream, session))
}
