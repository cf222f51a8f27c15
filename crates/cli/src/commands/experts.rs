//! `moefed experts`: reservations, which are part of the settings.

use std::collections::BTreeSet;

use anyhow::Result;
use moefed_protocol::instructions::Reservation;
use moefed_protocol::{ExpertIndex, Settings};
use serde_json::json;

use crate::admin_options::AdminOptions;
use crate::context::Context;
use crate::describe::{format_list, format_reservations};
use crate::exit::{ExitStatus, create_error};

#[derive(clap::Subcommand)]
pub enum ExpertsCommand {
    /// From the next round on, let only these sites submit these experts, and route their training to them
    #[command(after_help = "Example:\n  moefed experts reserve 30,31 --sites north,south --config admin.toml")]
    Reserve {
        #[command(flatten)]
        selection: ExpertSelection,
        /// The sites' names, separated by commas
        #[arg(long, required = true, value_delimiter = ',', value_name = "NAMES")]
        sites: Vec<String>,
        /// Take the experts from the sites that they are reserved for
        #[arg(long)]
        replace: bool,
    },
    /// From the next round on, let every site submit these experts again
    #[command(after_help = "Example:\n  moefed experts release 30,31 --config admin.toml")]
    Release(ExpertSelection),
}

#[derive(clap::Args)]
pub struct ExpertSelection {
    #[command(flatten)]
    admin: AdminOptions,
    /// Expert indexes, numbered across layers and separated by commas
    #[arg(required = true, value_delimiter = ',')]
    experts: Vec<ExpertIndex>,
}

/// Parses `EXPERTS=SITES`, such as `30,31=north,south`.
pub fn parse_reservation(text: &str) -> Result<Reservation, String> {
    let (experts, sites) = text.split_once('=').ok_or("expected EXPERTS=SITES, such as 30,31=site-000,site-001")?;
    let parse_expert = |item: &str| item.trim().parse().map_err(|_| format!("{item:?} is not an expert index"));
    Ok(Reservation {
        experts: experts.split(',').map(parse_expert).collect::<Result<_, _>>()?,
        sites: sites.split(',').map(|name| name.trim().to_owned()).collect(),
    })
}

/// Fails if a site would lose an expert that is reserved for it.
pub fn add_reservation(settings: &mut Settings, reservation: &Reservation) -> Result<()> {
    for earlier in settings.reservations.iter().flatten() {
        if earlier == reservation {
            return Ok(());
        }
        let (experts, evicted_sites) = (&earlier.experts & &reservation.experts, &earlier.sites - &reservation.sites);
        if !experts.is_empty() && !evicted_sites.is_empty() {
            let message = format!(
                "experts {} are reserved for {}, whose training in them would be overwritten. Choose other experts, \
                 name those sites too, or run `moefed experts reserve` with --replace",
                format_list(experts),
                format_list(evicted_sites)
            );
            return Err(create_error(ExitStatus::Refused, message));
        }
    }
    release_experts(settings, &reservation.experts);
    settings.reservations.get_or_insert_default().push(reservation.clone());
    settings.limit_automatic_reservations();
    Ok(())
}

fn release_experts(settings: &mut Settings, experts: &BTreeSet<ExpertIndex>) {
    let reservations = settings.reservations.get_or_insert_default();
    reservations.iter_mut().for_each(|reservation| reservation.experts = &reservation.experts - experts);
    reservations.retain(|reservation| !reservation.experts.is_empty());
    // An automatic reservation has the same number of experts in every layer, so it ends as a whole.
    settings
        .automatic_reservations
        .iter_mut()
        .for_each(|all| all.retain(|automatic| automatic.experts.is_disjoint(experts)));
}

impl ExpertsCommand {
    pub async fn run(self, context: &Context) -> Result<ExitStatus> {
        let (Self::Reserve { selection, .. } | Self::Release(selection)) = &self;
        let (admin, experts) = (&selection.admin, BTreeSet::from_iter(selection.experts.clone()));
        let update_reservations = |mut settings: Settings| {
            if let Self::Reserve { sites, replace, .. } = &self {
                if *replace {
                    release_experts(&mut settings, &experts);
                }
                let sites = BTreeSet::from_iter(sites.clone());
                add_reservation(&mut settings, &Reservation { experts: experts.clone(), sites })?;
                return Ok(settings);
            }
            let is_free = |expert: &_| settings.iterate_reservations().all(|other| !other.experts.contains(expert));
            if let Some(expert) = experts.iter().copied().find(is_free) {
                return Err(create_error(ExitStatus::BadInput, format!("expert {expert} is not reserved")));
            }
            release_experts(&mut settings, &experts);
            Ok(settings)
        };
        let settings = admin.connect_for_change(context)?.update_settings(update_reservations).await?;
        context.print_result(
            &json!({"reservations": settings.reservations, "automatic_reservations": settings.automatic_reservations}),
            || format!("Reservations from the next round on: {}.", format_reservations(&settings)),
        )?;
        Ok(ExitStatus::Success)
    }
}
