//! Certificate authorities.
//!
//! A cluster has two, with no common root: one for the API and one for the peer port. The peer port trusts only the
//! second, so no certificate that is valid for the API can pass as a node.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use moefed_platform::https::tls::parse_certificates;
use moefed_protocol::config::CertificateFiles;
use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};
use time::{Duration, OffsetDateTime};

use crate::files::write_private_file;

/// The name that `deploy/nginx.conf` verifies in place of an IP address, because nginx compares only DNS names.
const PROXY_HOST_NAME: &str = "node.moefed.invalid";
const AUTHORITY_VALIDITY: Duration = Duration::days(20 * 365);
/// Certificates are valid from this long ago, so that a machine with a slow clock accepts them.
const CLOCK_SKEW_ALLOWANCE: Duration = Duration::days(1);

#[derive(Clone, Copy)]
pub enum Listener {
    Api,
    Peer,
}

impl Listener {
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Api => "api",
            Self::Peer => "peer",
        }
    }

    /// Returns the paths of a node's certificate and key for this listener.
    pub fn get_certificate_files(self, directory: &Path) -> CertificateFiles {
        let path = directory.join(self.get_name());
        CertificateFiles { certificate_file: path.with_extension("pem"), key_file: path.with_extension("key") }
    }
}

pub struct Authority {
    listener: Listener,
    issuer: Issuer<'static, KeyPair>,
    pub certificate_pem: String,
}

impl Authority {
    /// Writes a new authority to `directory`.
    pub fn create(directory: &Path, listener: Listener, cluster_id: &str) -> Result<()> {
        let files = listener.get_certificate_files(directory);
        let common_name = format!("moefed {cluster_id} {} CA", listener.get_name());
        let mut parameters = build_parameters(&common_name, Vec::new(), AUTHORITY_VALIDITY)?;
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        let certificate = parameters.self_signed(&load_or_generate_key(&files.key_file)?)?;
        write_private_file(&files.certificate_file, certificate.pem())
    }

    pub fn load(directory: &Path, listener: Listener) -> Result<Self> {
        let files = listener.get_certificate_files(directory);
        let certificate_pem = read_pem(&files.certificate_file)?;
        let issuer = Issuer::from_ca_cert_pem(&certificate_pem, load_key(&files.key_file)?)
            .with_context(|| format!("invalid certificate in {:?}", files.certificate_file))?;
        Ok(Self { listener, issuer, certificate_pem })
    }

    /// Writes a certificate for `hosts` to `directory`. An existing key is kept, so that a renewal replaces one file
    /// atomically and a running node never reads a certificate with the wrong key. The key of an external API
    /// certificate, which all nodes share, is replaced.
    pub fn issue_certificate(
        &self,
        directory: &Path,
        name: &str,
        mut hosts: Vec<String>,
        valid_days: u16,
    ) -> Result<()> {
        let files = self.listener.get_certificate_files(directory);
        if matches!(self.listener, Listener::Api) {
            hosts.push(PROXY_HOST_NAME.into());
            let issuer_name = fs::read(&files.certificate_file).ok().and_then(|pem| parse_issuer_name(&pem));
            if issuer_name.is_some() && issuer_name != parse_issuer_name(self.certificate_pem.as_bytes()) {
                write_new_key(&files.key_file)?;
            }
        }
        let mut parameters = build_parameters(name, hosts, Duration::days(valid_days.into()))?;
        parameters.use_authority_key_identifier_extension = true;
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        parameters.extended_key_usages = match self.listener {
            Listener::Api => vec![ExtendedKeyUsagePurpose::ServerAuth],
            Listener::Peer => vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth],
        };
        let certificate = parameters.signed_by(&load_or_generate_key(&files.key_file)?, &self.issuer)?;
        write_private_file(&files.certificate_file, certificate.pem())
    }
}

fn build_parameters(common_name: &str, hosts: Vec<String>, validity: Duration) -> Result<CertificateParams> {
    let mut parameters = CertificateParams::new(hosts)?;
    parameters.distinguished_name = DistinguishedName::new();
    parameters.distinguished_name.push(DnType::CommonName, common_name);
    // The default serial number derives from the key, which a renewal keeps.
    parameters.serial_number = Some((rand::random::<u64>() >> 1).into());
    let now = OffsetDateTime::now_utc();
    parameters.not_before = now - CLOCK_SKEW_ALLOWANCE;
    parameters.not_after = now + validity;
    Ok(parameters)
}

/// Returns the DER name of the issuer of the first certificate in `pem`.
fn parse_issuer_name(pem: &[u8]) -> Option<Vec<u8>> {
    let chain = parse_certificates(pem).ok()?;
    Some(x509_parser::parse_x509_certificate(chain.first()?).ok()?.1.issuer().as_raw().to_vec())
}

fn write_new_key(path: &Path) -> Result<()> {
    // The default of rcgen is P-384, whose handshakes take several times the CPU (journal/separate-machines.md).
    write_private_file(path, KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?.serialize_pem())
}

fn load_or_generate_key(path: &Path) -> Result<KeyPair> {
    if !path.try_exists()? {
        write_new_key(path)?;
    }
    load_key(path)
}

fn load_key(path: &Path) -> Result<KeyPair> {
    KeyPair::from_pem(&read_pem(path)?).with_context(|| format!("invalid private key in {path:?}"))
}

fn read_pem(path: &Path) -> Result<String> {
    fs::read_to_string(path).with_context(|| format!("cannot read {path:?}"))
}
