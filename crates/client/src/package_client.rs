//! The requests of a site's agent: its state, and the study's package. They need no lock of the state directory.

use std::sync::Arc;

use moefed_package::{Approvals, FailureLogs, Package};
use moefed_platform::process::run_blocking;
use moefed_platform::{FileSystem, OsFileSystem, Transport};
use moefed_protocol::api::{ClusterInfo, RoundInfo};
use moefed_protocol::config::SiteConfig;
use moefed_protocol::package::{MAX_PACKAGE_BYTES, PackageOffer, PublishedPackage, parse_study_identity};
use moefed_protocol::site_state::AgentState;
use moefed_protocol::study::StudyInfo;
use moefed_protocol::{Hash, quote_excerpt};

use crate::connection::{Connection, Request, create_transport};
use crate::{ClientError, ClientOptions, Result};

#[derive(Clone)]
pub struct PackageClient {
    connection: Arc<Connection>,
    approvals: Approvals,
    failure_logs: FailureLogs,
}

impl PackageClient {
    /// Uses the real disk and network. It sends no request.
    pub fn connect(config: &SiteConfig, options: ClientOptions) -> Result<Self> {
        Self::open(config, options, Arc::new(OsFileSystem), create_transport(&config.connection, None)?)
    }

    pub fn open(
        config: &SiteConfig,
        options: ClientOptions,
        file_system: Arc<dyn FileSystem>,
        transport: Arc<dyn Transport>,
    ) -> Result<Self> {
        Ok(Self {
            connection: Connection::open_for_site(config, options, transport)?,
            approvals: Approvals::new(config, file_system.clone()),
            failure_logs: FailureLogs::new(config, file_system),
        })
    }

    /// Returns the studies that the site is in. The client must be that of the default study.
    pub async fn list_studies(&self) -> Result<Vec<StudyInfo>> {
        self.connection.request_json(Request::get("/v1/studies".into())).await
    }

    pub async fn get_round(&self) -> Result<RoundInfo> {
        self.connection.poll_round(None).await
    }

    /// Later requests can use the nodes of the result.
    pub async fn fetch_cluster_info(&self) -> Result<ClusterInfo> {
        self.connection.fetch_cluster_info().await
    }

    pub async fn get_offer(&self) -> Result<PackageOffer> {
        fetch_offer(&self.connection).await
    }

    /// The agent's heartbeat. `package_hash` names the package that `state` refers to.
    pub async fn report_state(&self, package_hash: Option<Hash>, state: &AgentState) -> Result<PackageOffer> {
        let (failure_logs, state) = (self.failure_logs.clone(), state.clone());
        let report = run_blocking(move || failure_logs.build_report(package_hash, &state)).await?;
        request_offer(&self.connection, Request::put_json("/v1/site-state".into(), &report)).await
    }

    /// Returns the site's copy if it has one. The result has the hash `published.hash`, but need not be approved.
    pub async fn download_package(&self, published: &PublishedPackage) -> Result<Package> {
        let (approvals, hash) = (self.approvals.clone(), published.hash);
        if let Some(package) = run_blocking(move || approvals.load_package(hash)).await? {
            return Ok(package);
        }
        let package = download_package(&self.connection, published).await?;
        let offered_hashes = Vec::from_iter(self.get_offer().await?.iterate_packages().map(|package| package.hash));
        let approvals = self.approvals.clone();
        run_blocking(move || {
            approvals.remove_unapproved_packages(&offered_hashes)?;
            approvals.store_package(&package)?;
            Ok(package)
        })
        .await
    }
}

pub(crate) fn format_block_path(hash: Hash) -> String {
    format!("/v1/package/blocks/{hash}")
}

pub(crate) async fn fetch_offer(connection: &Arc<Connection>) -> Result<PackageOffer> {
    request_offer(connection, Request::get("/v1/package".into())).await
}

/// The study's identity is printed and names a budget, so it must be well-formed and have the requested name.
async fn request_offer(connection: &Arc<Connection>, request: Request) -> Result<PackageOffer> {
    let offer: PackageOffer = connection.request_json(request).await?;
    if parse_study_identity(&offer.study).is_none_or(|(name, _)| name != connection.study) {
        return Err(ClientError::InvalidResponse(format!("the offer is for study {}", quote_excerpt(&offer.study))));
    }
    Ok(offer)
}

pub(crate) async fn download_package(connection: &Arc<Connection>, published: &PublishedPackage) -> Result<Package> {
    let hash = published.hash;
    let create_error = |cause: String| ClientError::InvalidResponse(format!("package {hash}: {cause}"));
    published.validate().map_err(|error| create_error(error.message))?;
    let mut archive = Vec::new();
    for block_hash in &published.block_hashes {
        archive.extend_from_slice(&connection.send_request(&Request::get(format_block_path(*block_hash))).await?);
        if archive.len() > MAX_PACKAGE_BYTES {
            return Err(create_error(format!("the archive exceeds {MAX_PACKAGE_BYTES} bytes")));
        }
    }
    run_blocking(move || Package::from_archive(&archive, hash)).await.map_err(|error| create_error(error.to_string()))
}
