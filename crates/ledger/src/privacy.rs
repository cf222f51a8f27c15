//! Each site's declared privacy mode, its witnessed charges, and its last private step.
//!
//! A site has one chain of charges for all studies. Its count never decreases, except by a restore of the cluster, and one
//! count never has two charge ids. Each study's `sites` has only what was witnessed in that study.

use std::collections::BTreeMap;
use std::sync::Arc;

use moefed_protocol::privacy::{NoisySum, SitePrivacy};
use moefed_protocol::{ApiError, FeatureLevel, ManifestSummary, TokenCounts, Version};
use serde::{Deserialize, Serialize};

use crate::state::create_conflict;
use crate::{Ledger, Outcome, Response};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct PrivacyState {
    pub sites: BTreeMap<String, SitePrivacy>,
    /// The last acknowledged step of each site whose campaign continues.
    pub last_steps: BTreeMap<String, Arc<PrivateStep>>,
    /// In the default study, each site's latest record from a named study.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub charges_in_studies: BTreeMap<String, SitePrivacy>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct PrivateStep {
    pub round: Version,
    pub remaining_steps: u32,
    pub tokens: TokenCounts,
    pub gradient_deviation: f32,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub statistics: BTreeMap<String, NoisySum>,
}

impl PrivacyState {
    pub fn record_acknowledgement(&mut self, round: Version, manifest: &ManifestSummary) {
        let Some(mode) = manifest.privacy.as_ref().map(|privacy| privacy.mode) else { return };
        let uncharged = SitePrivacy { mode, charge_count: 0, charge_id: None, max_epsilon: 0.0 };
        self.sites.entry(manifest.site.clone()).or_insert(uncharged).mode = mode;
        self.last_steps.remove(&manifest.site);
        if let Some(noise) = manifest.get_noise().filter(|noise| noise.remaining_steps > 0) {
            let (remaining_steps, gradient_deviation) = (noise.remaining_steps, noise.gradient_deviation);
            let (tokens, statistics) = (manifest.tokens.clone(), noise.statistics.clone());
            let step = PrivateStep { round, remaining_steps, tokens, gradient_deviation, statistics };
            self.last_steps.insert(manifest.site.clone(), step.into());
        }
    }
}

impl Ledger {
    pub fn get_site_privacy(&self) -> &BTreeMap<String, SitePrivacy> {
        &self.privacy.sites
    }

    /// Returns whether `site` has been charged, and has no campaign that continues into the open round.
    pub(crate) fn is_between_campaigns(&self, site: &str) -> bool {
        let continues = |step: &Arc<PrivateStep>| step.round.0 + u64::from(step.remaining_steps) >= self.open_round.0;
        self.privacy.sites.get(site).is_some_and(|privacy| privacy.charge_count > 0)
            && !self.privacy.last_steps.get(site).is_some_and(continues)
    }

    /// An evaluation that follows a step is charged after its manifest is spooled, and witnessed before its commit.
    pub(crate) fn get_receipt_epsilon(&self, site: &str, declared_epsilon: f64) -> f64 {
        let witnessed = self.privacy.sites.get(site).filter(|_| self.feature_level >= FeatureLevel::V4);
        witnessed.map_or(declared_epsilon, |privacy| privacy.max_epsilon.max(declared_epsilon))
    }

    /// In the default study, returns the site's record with the most charges in any study.
    pub fn find_latest_charges(&self, site: &str) -> Option<&SitePrivacy> {
        let records = [&self.privacy.charges_in_studies, &self.privacy.sites].into_iter();
        records.filter_map(|records| records.get(site)).max_by_key(|privacy| privacy.charge_count)
    }

    /// Returns [`Self::find_latest_charges`] of every site.
    pub fn list_latest_charges(&self) -> BTreeMap<String, SitePrivacy> {
        let sites = self.privacy.sites.keys().chain(self.privacy.charges_in_studies.keys());
        sites.filter_map(|site| Some((site.clone(), *self.find_latest_charges(site)?))).collect()
    }

    /// Takes those records of a restored study that are later than the cluster's.
    pub(crate) fn adopt_charges(&mut self, records: &BTreeMap<String, SitePrivacy>) {
        for (site, privacy) in records {
            if privacy.charge_count > self.find_latest_charges(site).map_or(0, |latest| latest.charge_count) {
                self.privacy.charges_in_studies.insert(site.clone(), *privacy);
            }
        }
    }

    pub(crate) fn witness_charges(&mut self, site: String, privacy: SitePrivacy) -> Response {
        self.check_site(&site)?;
        let has_new_charges = self.check_charges(&site, &privacy)?;
        self.record_charges(site, privacy, has_new_charges)
    }

    /// Fails unless `privacy` continues the site's chain. Returns whether it has charges that were not witnessed yet.
    pub(crate) fn check_charges(&self, site: &str, privacy: &SitePrivacy) -> Result<bool, ApiError> {
        let SitePrivacy { charge_count, charge_id, max_epsilon, .. } = *privacy;
        if !(0.0..f64::INFINITY).contains(&max_epsilon) {
            return Err(ApiError::invalid_input(format!(
                "max_epsilon is {max_epsilon}, expected a finite number >= 0"
            )));
        }
        if let Some(witnessed) = self.find_latest_charges(site)
            && charge_count <= witnessed.charge_count
            && (charge_count, charge_id) != (witnessed.charge_count, witnessed.charge_id)
        {
            return Err(create_conflict(format!(
                "the record of site {site} has {charge_count} charges, and lacks charge {} that the cluster has witnessed",
                witnessed.charge_count
            )));
        }
        Ok(charge_count > self.find_latest_charges(site).map_or(0, |witnessed| witnessed.charge_count))
    }

    pub(crate) fn record_charges(&mut self, site: String, privacy: SitePrivacy, has_new_charges: bool) -> Response {
        self.check_site(&site)?;
        if has_new_charges {
            self.check_writable()?;
        }
        self.privacy.sites.insert(site, privacy);
        Ok(Outcome::Applied)
    }
}
