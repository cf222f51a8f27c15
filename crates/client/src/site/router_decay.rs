//! Estimates the weight decay in the router deltas of an input without weights, from the base version's routers.
//!
//! An input's id and noise follow from its screened deltas, and a repetition may come after the cluster has released
//! the base. Each estimate is therefore stored for as many bases as the receipts are.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use moefed_platform::process::{run_blocking, run_compute};
use moefed_protocol::{ErrorCode, Hash, ModelLayout, Version};

use super::state_directory::{Durability, StateDirectory};
use super::{RETAINED_BASE_COUNT, Site};
use crate::privacy::router_rows::{Routers, collect_routers, estimate_decay, list_router_stripes};
use crate::weights::{StripeKey, collect_hashes, fetch_manifest};
use crate::{ClientError, Result};

const DIRECTORY: &str = "router-decay";

impl Site {
    /// Returns the part of each of `deltas` that is weight decay. A router without any has no entry.
    pub(super) async fn load_router_decay(&self, base_version: Version, deltas: Routers) -> Result<Routers> {
        if deltas.is_empty() {
            return Ok(deltas);
        }
        let values: Vec<f32> = deltas.values().flat_map(BTreeMap::values).flatten().copied().collect();
        let name = format!("{DIRECTORY}/{}-{}", base_version.0, Hash::compute(bytemuck::cast_slice(&values)));
        let (directory, stored_name) = (self.directory.clone(), name.clone());
        if let Some(decay) = run_blocking(move || directory.read_record(&stored_name)).await? {
            return Ok(decay);
        }
        let bases = match self.read_routers(self.get_layout().await?, base_version).await {
            // The input's verdict, or its stored receipt, tells the caller why the base is unavailable.
            Err(ClientError::StudyReplaced(_)) => return Ok(Routers::new()),
            Err(error) if matches!(error.get_api_code(), Some(ErrorCode::Released | ErrorCode::NotFound)) => {
                return Ok(Routers::new());
            }
            result => result?,
        };
        let decay: Routers =
            deltas.iter().filter_map(|(index, rows)| Some((*index, estimate_decay(rows, &bases[index])?))).collect();
        let (directory, lock) = (self.directory.clone(), self.submitter.privacy_file_lock.clone());
        run_blocking(move || {
            let _file_guard = lock.lock();
            store_decay(&directory, &name, base_version, &decay).map(|()| decay)
        })
        .await
    }

    async fn read_routers(&self, layout: Arc<ModelLayout>, version: Version) -> Result<Routers> {
        let (mut stripes, mut missing_stripes) = (BTreeMap::new(), Vec::new());
        for stripe in list_router_stripes(&layout) {
            let (site, layout) = (self.clone(), layout.clone());
            match run_compute(move || site.read_cached_stripe(&layout, version, stripe)).await {
                Some(weights) => stripes.extend([(stripe, weights)]),
                None => missing_stripes.push(stripe),
            }
        }
        if !missing_stripes.is_empty() {
            let no_experts = BTreeSet::new();
            let manifest = fetch_manifest(&self.connection, Some(version), None, Some(&no_experts), None).await?;
            let hashes = collect_hashes(&layout, &manifest, Some(&no_experts))?;
            for stripe in missing_stripes {
                let key = StripeKey::for_exact_weights(stripe, hashes[&stripe]);
                stripes.insert(stripe, key.download_weights(&self.connection, &layout, version).await?.0);
            }
        }
        Ok(collect_routers(&layout, &stripes))
    }
}

fn store_decay(directory: &StateDirectory, name: &str, base_version: Version, decay: &Routers) -> Result<()> {
    let parse_version = |name: &str| name.split_once('-')?.0.parse::<u64>().ok();
    let min_version = base_version.0.saturating_sub(RETAINED_BASE_COUNT as u64);
    directory.create_directory(DIRECTORY)?;
    directory.remove_files(DIRECTORY, |name| parse_version(name).is_some_and(|version| version < min_version))?;
    directory.write_record(name, decay, Durability::Durable)
}
