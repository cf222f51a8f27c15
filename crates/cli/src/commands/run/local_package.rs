//! The package of `moefed run DIRECTORY`. The user is the operator and every hospital, so it is published and approved.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use clap::ValueEnum;
use moefed_checkpoint::LayoutOptions;
use moefed_client::{Admin, load_site_config};
use moefed_package::{Approvals, Package};
use moefed_platform::{OsFileSystem, load_config};
use moefed_protocol::admin::AdminAction;
use moefed_protocol::config::SiteConfig;
use moefed_provision::write_site_config;

use crate::commands::local_cluster::ClusterOptions;
use crate::exit::{ExitStatus, create_error};

pub struct LocalPackage {
    package: Package,
    directory: PathBuf,
    /// With `{site}` in place of a site's name.
    dataset_pattern: PathBuf,
}

fn parse_name<T: ValueEnum>(key: &str, name: &Option<String>) -> Result<Option<T>> {
    let value = name.as_ref().map(|name| T::from_str(name, false)).transpose();
    value.map_err(|error| create_error(ExitStatus::BadInput, format!("model.{key} in study.toml: {error}")))
}

impl LocalPackage {
    pub fn read(directory: &Path, dataset_pattern: Option<&Path>) -> Result<Self> {
        let package = Package::read_directory(directory).map_err(|error| create_error(ExitStatus::BadInput, error))?;
        let synthetic_patients = directory.join(&package.get_spec().synthetic_patients);
        let dataset_pattern = std::path::absolute(dataset_pattern.unwrap_or(&synthetic_patients))?;
        Ok(Self { package, directory: directory.into(), dataset_pattern })
    }

    /// The command line has precedence over `study.toml`.
    pub fn apply_model_defaults(&self, options: &mut ClusterOptions) -> Result<()> {
        let Some(model) = &self.package.get_spec().model else { return Ok(()) };
        options.model.get_or_insert_with(|| self.directory.join(&model.path));
        let LayoutOptions { preset, layout_file, backbone, .. } = &mut options.layout;
        *preset = preset.or(parse_name("preset", &model.preset)?);
        *backbone = backbone.or(parse_name("backbone", &model.backbone)?);
        *layout_file = layout_file.take().or_else(|| Some(self.directory.join(model.layout.as_ref()?)));
        Ok(())
    }

    /// Returns once the open round has the package. `cluster_directory` receives the sites' common environments.
    pub async fn deploy_package(&self, admin: &Admin, cluster_directory: &Path, kit_paths: &[PathBuf]) -> Result<()> {
        admin.publish_package(&self.package, &[]).await?;
        let offer = admin.get_package_offer().await?;
        if offer.next.is_some() {
            let round = admin.get_round().await?.open_round;
            eprintln!("Publishing round {round} first: it has the submissions of an earlier package.");
            admin.execute(AdminAction::CloseRound { round }).await?;
            admin.wait_for_publication(round).await?;
        }
        for path in kit_paths {
            let mut kit: SiteConfig = load_config(path)?;
            let pattern = self.dataset_pattern.to_str().context("the data set's path is not UTF-8")?;
            let dataset = PathBuf::from(pattern.replace("{site}", &kit.site));
            if !dataset.exists() {
                return Err(create_error(ExitStatus::BadInput, format!("--dataset: {dataset:?} does not exist")));
            }
            kit.agent.datasets.insert(self.package.get_spec().dataset.clone(), dataset);
            kit.agent.environment_directory.get_or_insert(std::path::absolute(cluster_directory)?.join("environments"));
            kit.agent.allow_gpu = true;
            write_site_config(path, &kit)?;
            Approvals::new(&load_site_config(path)?, Arc::new(OsFileSystem)).approve(
                &offer.study,
                &self.package,
                None,
            )?;
        }
        eprintln!("Every site has approved package {}.", self.package.get_hash());
        Ok(())
    }
}
