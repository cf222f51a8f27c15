//! The study's package, and the state of its sites.

use moefed_package::Package;
use moefed_protocol::limits::validate_name;
use moefed_protocol::package::{PackageOffer, PublishedPackage};
use moefed_protocol::site_state::{SiteList, SiteLog};

use super::Admin;
use crate::Result;
use crate::connection::Request;
use crate::package_client::{download_package, fetch_offer};

impl Admin {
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
