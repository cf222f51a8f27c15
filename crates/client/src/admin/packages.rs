//! The study's package, and the state of its sites.

use bytes::Bytes;
use moefed_package::Package;
use moefed_protocol::Hash;
use moefed_protocol::admin::AdminAction;
use moefed_protocol::limits::validate_name;
use moefed_protocol::package::{PACKAGE_BLOCK_BYTES, PackageOffer, PackageSignature, PublishedPackage};
use moefed_protocol::site_state::{SiteList, SiteLog};

use super::Admin;
use crate::Result;
use crate::connection::Request;
use crate::package_client::{download_package, fetch_offer, format_block_path};

impl Admin {
    /// The cluster delivers `signatures` to the sites, which check them.
    pub async fn publish_package(&self, package: &Package, signatures: &[PackageSignature]) -> Result<()> {
        let (operator, archive) = (self.get_operator()?, Bytes::from(package.to_archive()));
        let mut block_hashes = Vec::new();
        for block in archive.chunks(PACKAGE_BLOCK_BYTES) {
            let hash = Hash::compute(block);
            operator.send_request(&Request::put(format_block_path(hash), archive.slice_ref(block))).await?;
            block_hashes.push(hash);
        }
        let package = PublishedPackage { hash: package.get_hash(), block_hashes, signatures: signatures.to_vec() };
        self.execute(AdminAction::PublishPackage { package }).await.map(drop)
    }

    pub async fn get_package_offer(&self) -> Result<PackageOffer> {
        fetch_offer(&self.reader).await
    }

    pub async fn download_package(&self, published: &PublishedPackage) -> Result<Package> {
        download_package(&self.reader, published).await
    }

    pub async fn list_sites(&self) -> Result<SiteList> {
        self.reader.request_json(Request::get("/v1/sites".into())).await
    }

    /// Returns the log of the site's last report. The error is `not_found` if that has none.
    pub async fn fetch_site_log(&self, site: &str) -> Result<SiteLog> {
        validate_name("site", site)?;
        self.get_operator()?.request_json(Request::get(format!("/v1/sites/{site}/log"))).await
    }
}
