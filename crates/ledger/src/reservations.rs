//! The enforcement of reserved experts. A round's reservations change only when it begins a period while empty.

use moefed_protocol::admin::Role;
use moefed_protocol::instructions::{ExpertMask, Reservation, RoutingInstructions, partition_reserved_experts};
use moefed_protocol::routers::{MaskMethod, choose_mask_method, list_masked_experts};
use moefed_protocol::{ApiError, FeatureLevel, ManifestSummary, Settings, Version, quote_excerpt};
use serde::{Deserialize, Serialize};

use crate::{Ledger, Round};

/// More than one for each base that can be fresh.
const MAX_FORMER_RESERVATION_COUNT: usize = 64;

/// Reservations under which a site may still be training, although their round has replaced them or has been released.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FormerReservations {
    last_round: Version,
    reservations: Vec<Reservation>,
}

impl Ledger {
    /// Checks that the reservations in `settings` name this cluster's experts and sites.
    pub(crate) fn check_reservations(&self, settings: &Settings) -> Result<(), ApiError> {
        let layout = self.layout.as_ref().expect("a created cluster has a layout");
        let is_site = |name| self.get_account(name).is_ok_and(|account| account.spec.role == Role::Site);
        for reservation in settings.iterate_reservations() {
            reservation.experts.iter().try_for_each(|expert| layout.check_expert(*expert))?;
            if let Some(name) = reservation.sites.iter().find(|name| !is_site(name.as_str())) {
                let message = format!("a reservation names the unknown site {}", quote_excerpt(name));
                return Err(ApiError::invalid_input(message));
            }
        }
        Ok(())
    }

    pub fn build_routing_instructions(&self, site: &str) -> RoutingInstructions {
        let (open_round, mut groups) =
            (&self.rounds[&self.open_round], self.settings.automatic_reservations.iter().flatten());
        // The imported model has no mask. Otherwise the round is absent after a revert, or was released early.
        let published_round = self
            .rounds
            .get(&self.latest_version)
            .or(Some(open_round).filter(|_| self.latest_version > self.first_version));
        RoutingInstructions {
            training_mask: self.build_mask(open_round, site),
            evaluation_mask: published_round.map(|round| self.build_mask(round, site)).unwrap_or_default(),
            is_automatic: groups.any(|group| group.sites.contains(site)),
            needs_fit_report: self.needs_fit_report(site),
        }
    }

    /// Where no export can express the mask, the site lowers the logits.
    fn build_mask(&self, round: &Round, site: &str) -> ExpertMask {
        let Some(layout) = self.layout.as_ref().filter(|_| round.has_masks) else { return ExpertMask::default() };
        let masked_experts = list_masked_experts(layout, &round.reservations, site);
        match choose_mask_method(layout, &masked_experts) {
            Ok(MaskMethod::Overwrite { averaged_experts, mirrored_experts }) => {
                ExpertMask { masked_experts, averaged_experts, mirrored_experts }
            }
            _ => ExpertMask { masked_experts, ..ExpertMask::default() },
        }
    }

    /// Returns whether one of the manifest's experts has been reserved for other sites ever since its base was published.
    /// A site that obeys the reservations under which it began to train is therefore never refused for being late.
    pub(crate) fn violates_reservations(&self, manifest: &ManifestSummary) -> bool {
        let retained = self.rounds.range(manifest.base_version.get_next()..).map(|(_, round)| &round.reservations);
        let former = self.former_reservations.iter().filter(|former| former.last_round > manifest.base_version);
        retained.chain(former.map(|former| &former.reservations)).all(|reservations| {
            let [_, excluded_experts] = partition_reserved_experts(reservations, &manifest.site);
            excluded_experts.iter().any(|expert| manifest.tokens.0.contains_key(expert))
        })
    }

    /// Remembers the open round's reservations, if those of the settings are about to replace them.
    pub(crate) fn record_former_reservations(&mut self) {
        let Some(round) = self.rounds.get(&self.open_round).filter(|_| self.feature_level >= FeatureLevel::V3) else {
            return;
        };
        let history = &mut self.former_reservations;
        history.retain(|former| former.last_round > self.min_base && former.reservations != round.reservations);
        if !round.reservations.iter().eq(self.settings.iterate_reservations()) {
            history.push(FormerReservations { last_round: self.open_round, reservations: round.reservations.clone() });
        }
        if history.len() > MAX_FORMER_RESERVATION_COUNT {
            history.remove(0);
        }
    }
}
