//! The named studies of a run, a further one that is created and deleted repeatedly, and the check of their isolation.

use std::sync::Arc;
use std::time::Duration;

use moefed_client::{Admin, ClientError, ClientOptions, Site, StudySpec};
use moefed_platform::simulation::Simulation;
use moefed_protocol::config::SiteConfig;
use moefed_protocol::study::{StudyMembers, StudyState};
use moefed_protocol::{ErrorCode, Settings};
use moefed_test_cluster::build_site_config;
use tokio::time::sleep;

use crate::model::{Parameters, build_layout};
use crate::request_monitor::create_transport;
use crate::scenario::{Scenario, choose_item, choose_policy};
use crate::study::Study;
use crate::world::World;

const TRANSIENT_STUDY: &str = "transient";
const ABANDONMENT_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_ACTION_INTERVAL: Duration = Duration::from_secs(2);

/// The first study lacks the last site, and the second lacks the first. The others are in both.
pub fn choose_named_studies(simulation: &Simulation, scenario: &Scenario) -> [Study; 2] {
    [(1, "first", 0..scenario.site_count - 1), (2, "second", 1..scenario.site_count)].map(|(index, name, sites)| {
        let settings = Settings {
            round_duration: Duration::from_millis(choose_item(simulation, &[500, 1000, 2000])),
            policy: choose_policy(simulation),
            max_staleness: choose_item(simulation, &[0, 1, 1, 2]),
            retained_rounds: choose_item(simulation, &[1, 1, 2]),
            ..scenario.settings.clone()
        };
        Study::new(simulation, index, name, sites.collect(), settings)
    })
}

/// The second study begins in the first half of the faults. A cluster whose disks are full refuses it.
pub async fn create_study(world: Arc<World>, study: Arc<Study>) {
    world.wait_until_created().await;
    if study.index > 1 {
        sleep(world.simulation.choose_duration(world.scenario.fault_duration / 2)).await;
    }
    let members =
        StudyMembers { sites: Some(world.list_site_names(&study).into_iter().collect()), ..Default::default() };
    let spec = StudySpec { name: study.name.into(), members, layout: build_layout(), settings: study.settings.clone() };
    loop {
        match world.open_admin().create_study(spec.clone(), Arc::new(study.initial_weights.clone())).await {
            Ok(_) => return study.is_created.send_modify(|is_created| *is_created = true),
            Err(error) if is_refused_for_space(&error) => sleep(MAX_ACTION_INTERVAL).await,
            Err(error) => {
                return world.report_study_violation(&study, format!("progress: cannot create the study: {error}"));
            }
        }
    }
}

fn is_refused_for_space(error: &ClientError) -> bool {
    error.get_api_code() == Some(ErrorCode::Conflict) && error.to_string().contains("add disk space")
}

/// The run's end interrupts it at any step, and may leave the study importing.
pub async fn replace_transient_study(world: Arc<World>) {
    world.wait_until_created().await;
    let replace_study = async || {
        let (name, settings) = (TRANSIENT_STUDY.into(), world.scenario.settings.clone());
        let spec = StudySpec { name, members: StudyMembers::default(), layout: build_layout(), settings };
        let weights = Arc::new(Parameters::generate(&world.simulation, 0.05, false));
        let admin = world.open_admin().create_study(spec, weights).await?;
        sleep(world.simulation.choose_duration(MAX_ACTION_INTERVAL)).await;
        admin.finish_study().await?;
        admin.delete_study(&admin.get_study().await?).await
    };
    loop {
        sleep(world.simulation.choose_duration(MAX_ACTION_INTERVAL)).await;
        match replace_study().await {
            Ok(()) => world.count_event("study deleted"),
            Err(error) if is_refused_for_space(&error) => {}
            // A delayed copy of an earlier request may have created the study again.
            Err(error) if error.get_api_code() == Some(ErrorCode::Conflict) => return,
            Err(error) => return world.report_violation(format!("cannot replace study {TRANSIENT_STUDY}: {error}")),
        }
    }
}

/// The stripes of an importing study do not move, so it keeps a node from leaving until the operator deletes it.
/// Never returns unless a request fails.
pub async fn delete_abandoned_import(world: Arc<World>, admin: Admin) -> Result<(), ClientError> {
    loop {
        sleep(ABANDONMENT_TIMEOUT).await;
        for study in admin.list_studies().await? {
            if study.name == TRANSIENT_STUDY && study.state == StudyState::Importing {
                admin.delete_study(&study).await?;
                world.count_event("abandoned import deleted");
            }
        }
    }
}

/// Checks the isolation repeatedly, while nodes lag, restart and lose their disks.
pub async fn probe_isolation(world: Arc<World>) {
    world.wait_until_created().await;
    loop {
        sleep(world.simulation.choose_duration(MAX_ACTION_INTERVAL)).await;
        if let Err(error) = check_isolation(&world).await {
            return world.report_violation(format!("isolation: {error}"));
        }
    }
}

/// Each site asks for the round, the layout and the metrics of every study that it is not in.
pub async fn check_isolation(world: &Arc<World>) -> Result<(), ClientError> {
    for study in &world.studies {
        let outsiders = (0..world.sites.len()).filter(|index| !study.site_indexes.contains(index));
        for host in outsiders.map(|index| &world.sites[index].host) {
            let config = build_site_config(host, world.build_connection_config());
            let config = SiteConfig { study: Some(study.name.into()), ..config };
            let (disk, transport) = (world.simulation.create_disk(), create_transport(world, host));
            let site = Site::open(config, ClientOptions::default(), disk, transport).await?;
            let results = [
                site.get_round().await.map(drop),
                site.get_layout().await.map(drop),
                site.sync(None).await.map(drop),
                site.list_evaluations(Default::default()).await.map(drop),
            ];
            for result in results {
                match result {
                    Err(error) if error.get_api_code() == Some(ErrorCode::Forbidden) => {
                        world.count_event("outsider refused")
                    }
                    result => world.report_study_violation(study, format!("isolation: {host} got {result:?}")),
                }
            }
        }
    }
    Ok(())
}
