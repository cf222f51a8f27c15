//! A site with its own process, disk and link.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use moefed_client::{ClientOptions, Site};
use moefed_platform::simulation::{SimulatedDisk, SimulatedProcess};
use moefed_platform::{FileSystem, OpenMode};
use moefed_protocol::config::SiteConfig;

use crate::link::TestLink;

pub struct TestSite {
    pub config: SiteConfig,
    pub options: ClientOptions,
    pub disk: Arc<SimulatedDisk>,
    pub link: Arc<TestLink>,
    pub(crate) process: SimulatedProcess,
}

impl TestSite {
    pub async fn try_open(&self) -> moefed_client::Result<Site> {
        let open = Site::open(self.config.clone(), self.options.clone(), self.disk.clone(), self.link.clone());
        self.process.run(open).await.unwrap()
    }

    pub async fn open(&self) -> Site {
        self.try_open().await.unwrap()
    }

    /// Opens the state directory as a new process would, with a link that has no faults and an empty log.
    pub async fn reopen(&self, previous: Site) -> Site {
        drop(previous);
        self.link.clear_faults();
        self.link.take_requests();
        self.open().await
    }

    pub fn list_files(&self, directory: &str) -> Vec<PathBuf> {
        let directory = Path::new("/state").join(directory);
        self.disk.list_directory(&directory).unwrap().iter().map(|name| directory.join(name)).collect()
    }

    /// Overwrites 16 bytes in the middle of the file.
    pub fn damage_file(&self, path: &Path) {
        let file = self.disk.open(path, OpenMode::Existing).unwrap();
        file.write_all_at(&[0x55; 16], file.get_length().unwrap() / 2).unwrap();
    }
}

pub async fn list_site_receipts(site: &moefed_client::Site) -> Vec<moefed_protocol::Receipt> {
    site.list_receipts().await.unwrap().into_iter().map(|listed| listed.receipt).collect()
}
