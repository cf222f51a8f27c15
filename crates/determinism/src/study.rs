//! One study of a run, and what the drivers have recorded of it. Each promise is checked for each study by itself.

use moefed_platform::simulation::Simulation;
use moefed_protocol::{Settings, Version};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::durability::DurabilityState;
use crate::history::History;
use crate::model::Parameters;

pub struct Study {
    /// Its index in [`crate::world::World::studies`].
    pub index: usize,
    pub name: &'static str,
    /// The indexes of its sites' machines.
    pub site_indexes: Vec<usize>,
    pub settings: Settings,
    pub initial_weights: Parameters,
    pub history: Mutex<History>,
    pub durability: Mutex<DurabilityState>,
    pub is_created: watch::Sender<bool>,
}

impl Study {
    pub fn new(
        simulation: &Simulation,
        index: usize,
        name: &'static str,
        site_indexes: Vec<usize>,
        settings: Settings,
    ) -> Self {
        Self {
            index,
            name,
            site_indexes,
            settings,
            initial_weights: Parameters::generate(simulation, 0.05, false),
            history: Mutex::default(),
            durability: Mutex::default(),
            is_created: watch::Sender::new(false),
        }
    }

    pub async fn wait_until_created(&self) {
        let _ = self.is_created.subscribe().wait_for(|is_created| *is_created).await;
    }

    pub fn get_last_acknowledged_round(&self) -> Version {
        self.history.lock().receipts.values().filter_map(|receipt| receipt.round).max().unwrap_or_default()
    }
}
