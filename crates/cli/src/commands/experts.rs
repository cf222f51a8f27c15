//! `moefed experts`: reservations, which are part of the settings.

use std::collections::BTreeSet;

use anyhow::Result;
use moefed_protocol::instructions::Reservation;
use moefed_protocol::{ExpertIndex, Settings};
use serde_json::json;

use crate::admin_options::AdminOptions;
use crate::context::Context;
use crate::describe::format_reservations;
use crate::exit::{ExitStatus, create_error};

#[derive(clap::Subcommand)]
pub enum ExpertsCommand {
    /// From the next round on, let only these sites submit these experts, and route their training to them
    #[command(after_help = "Example:\n  moefed experts reserve 30,31 --sites north,south --config admin.toml")]
    Reserve {
        #[command(flatten)]
        selection: ExpertSelection,
        /// The sites' names, separated by commas; they replace those of an earlier reservation of the experts
        #[arg(long, required = true, value_delimiter = ',', value_name = "NAMES")]
        sites: Vec<String>,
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

impl ExpertsCommand {
    pub async fn run(self, context: &Context) -> Result<ExitStatus> {
        let (ExpertSelection { admin, experts }, sites) = match self {
            Self::Reserve { selection, sites } => (selection, BTreeSet::from_iter(sites)),
            Self::Release(selection) => (selection, BTreeSet::new()),
        };
        let experts = BTreeSet::from_iter(experts);
        let update_reservations = |mut settings: Settings| {
            let reservations = settings.reservations.get_or_insert_default();
            let is_free = |expert: &&ExpertIndex| reservations.iter().all(|it| !it.experts.contains(expert));
            if let Some(expert) = experts.iter().find(is_free).filter(|_| sites.is_empty()) {
                return Err(create_error(ExitStatus::BadInput, format!("expert {expert} is not reserved")));
            }
            reservations.iter_mut().for_each(|reservation| reservation.experts = &reservation.experts - &experts);
            reservations.push(Reservation { experts: experts.clone(), sites: sites.clone() });
            reservations.retain(|reservation| !reservation.experts.is_empty() && !reservation.sites.is_empty());
            Ok(settings)
        };
        let settings = admin.connect(context)?.update_settings(update_reservations).await?;
        context.print_result(&json!({"reservations": settings.reservations}), || {
            format!("Reservations from the next round on: {}.", format_reservations(&settings))
        })?;
        Ok(ExitStatus::Success)
    }
}
