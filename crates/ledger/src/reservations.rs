//! The enforcement of reserved experts. A round's reservations change only when it begins a period while empty.

use moefed_protocol::admin::Role;
use moefed_protocol::instructions::{Reservation, RoutingInstructions, partition_reserved_experts};
use moefed_protocol::routers::{MaskMethod, choose_mask_method, list_masked_experts};
use moefed_protocol::{ApiError, FeatureLevel, Manifest, Settings, Version, quote_excerpt};
use serde::{Deserialize, Serialize};

use crate::Ledger;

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

    /// Returns those of `site` for the open round. Where no export can express the mask, the site lowers the logits.
    pub fn build_routing_instructions(&self, site: &str) -> RoutingInstructions {
        let (layout, round) =
            (self.layout.as_ref().expect("an open cluster has a layout"), &self.rounds[&self.open_round]);
        let masked_experts = list_masked_experts(layout, if round.has_masks { &round.reservations } else { &[] }, site);
        let averaged_experts = match round.has_masks.then(|| choose_mask_method(layout, &masked_experts)) {
            Some(Ok(MaskMethod::Overwrite { averaged_experts })) => averaged_experts,
            _ => Default::default(),
        };
        let is_automatic =
            self.settings.automatic_reservations.iter().flatten().any(|group| group.sites.contains(site));
        RoutingInstructions {
            masked_experts,
            averaged_experts,
            is_automatic,
            needs_fit_report: self.needs_fit_report(site),
        }
    }

    /// Returns whether one of the manifest's experts has been reserved for other sites ever since its base was published.
    /// A site that obeys the reservations under which it began to train is therefore never refused for being late.
    pub(crate) fn violates_reservations(&self, manifest: &Manifest) -> bool {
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
