//! The record of what has been provisioned, in files that the previous release can read.
//!
//! A rollback runs that release in the same directory, and it refuses an unknown key. The settings of feature level 5
//! are therefore in a file of their own.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use moefed_platform::load_config;
use moefed_protocol::admin::AccountSpec;
use moefed_protocol::{FeatureLevel, NodeSpec, Settings};
use serde::{Deserialize, Serialize};
use toml::{Table, Value};

use crate::Description;
use crate::deployment::get_authority_directory;
use crate::files::write_toml;

const LATER_SETTINGS_FILE: &str = "inventory-settings-5.toml";
/// Releases 0.3.0 and 0.3.1 keep the keys here that release 0.1.0 refuses.
const ADDITIONS_FILE: &str = "inventory-additions-3.toml";
const COMMENT: &str = "Written by moefed. Do not edit.";

/// What has been provisioned so far. It holds no token.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Inventory {
    pub cluster_id: String,
    pub description: Description,
    /// Every node that any description has named, so that an id is never given twice.
    pub nodes: BTreeMap<String, NodeSpec>,
    pub accounts: BTreeMap<String, AccountSpec>,
}

impl Inventory {
    pub fn load(directory: &Path) -> Result<Self> {
        let path = get_inventory_path(directory);
        let mut table = load_config(&path)?;
        for additions_path in [ADDITIONS_FILE, LATER_SETTINGS_FILE].map(|name| path.with_file_name(name)) {
            if additions_path.try_exists()? {
                merge_tables(&mut table, load_config(additions_path)?);
            }
        }
        let mut inventory: Self = table.try_into().with_context(|| format!("invalid inventory {path:?}"))?;
        // Release 0.2.0 stored its defaults for a description without a `[settings]` table.
        if inventory.description.settings == Settings::get_defaults(FeatureLevel::V2).restrict_to(FeatureLevel::V2) {
            inventory.description.settings = Settings::default();
        }
        Ok(inventory)
    }

    pub fn save(&self, directory: &Path) -> Result<()> {
        let (path, mut table) = (get_inventory_path(directory), Table::try_from(self)?);
        let earlier_settings = Table::try_from(self.description.settings.restrict_to(FeatureLevel::V4))?;
        let mut later_settings = Table::try_from(&self.description.settings)?;
        later_settings.retain(|key, _| !earlier_settings.contains_key(key));
        table["description"]["settings"] = earlier_settings.into();
        let additions = BTreeMap::from([("description", BTreeMap::from([("settings", later_settings)]))]);
        write_toml(&path.with_file_name(LATER_SETTINGS_FILE), COMMENT, &additions)?;
        write_toml(&path, COMMENT, &table)?;
        let additions_path = path.with_file_name(ADDITIONS_FILE);
        if additions_path.try_exists()? {
            std::fs::remove_file(additions_path)?;
        }
        Ok(())
    }
}

pub(crate) fn get_inventory_path(directory: &Path) -> PathBuf {
    get_authority_directory(directory).join("inventory.toml")
}

fn merge_tables(table: &mut Table, additions: Table) {
    for (key, addition) in additions {
        match (table.get_mut(&key), addition) {
            (None, addition) => drop(table.insert(key, addition)),
            (Some(Value::Table(nested)), Value::Table(additions))
                if ["description", "settings", "resources"].contains(&&*key) =>
            {
                merge_tables(nested, additions);
            }
            // An earlier release has written the key since.
            _ => {}
        }
    }
}
