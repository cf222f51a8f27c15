//! The enforcement of reserved experts. A round keeps the reservations that it opened with.

use moefed_protocol::admin::Role;
use moefed_protocol::instructions::partition_reserved_experts;
use moefed_protocol::{ApiError, Manifest, Settings, quote_excerpt};

use crate::Ledger;

impl Ledger {
    /// Checks that the reservations in `settings` name this cluster's experts and sites.
    pub(crate) fn check_reservations(&self, settings: &Settings) -> Result<(), ApiError> {
        let layout = self.layout.as_ref().expect("a created cluster has a layout");
        let is_site = |name| self.get_account(name).is_ok_and(|account| account.spec.role == Role::Site);
        for reservation in settings.reservations.iter().flatten() {
            reservation.experts.iter().try_for_each(|expert| layout.check_expert(*expert))?;
            if let Some(name) = reservation.sites.iter().find(|name| !is_site(name.as_str())) {
                let message = format!("a reservation names the unknown site {}", quote_excerpt(name));
                return Err(ApiError::invalid_input(message));
            }
        }
        Ok(())
    }

    /// Returns whether every round since the manifest's base has reserved one of its experts for other sites. A site
    /// that obeys the round in which it began to train is therefore never refused for being late.
    pub(crate) fn violates_reservations(&self, manifest: &Manifest) -> bool {
        self.rounds.range(manifest.base_version.get_next()..).all(|(_, round)| {
            let [_, excluded_experts] = partition_reserved_experts(&round.reservations, &manifest.site);
            excluded_experts.iter().any(|expert| manifest.tokens.0.contains_key(expert))
        })
    }
}
