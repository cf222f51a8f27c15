//! Runs the real node and the real clients in the deterministic simulation, under seeded faults.
//!
//! A seed chooses a [`scenario`]. The [`world`] runs its nodes, [`site`]s and [`operator`] while [`faults`] are
//! injected, and [`durability`] watches the disks. Then the faults stop, the cluster must recover and then make progress
//! with broken [`links`], and [`checker`] compares the recorded [`history`] with an independent recomputation of the
//! [`model`]. CONTRIBUTING.md describes the fault model.

mod checker;
mod concurrent_studies;
mod double_failures;
mod durability;
mod faults;
mod finite_disks;
mod history;
mod links;
mod machine;
mod mistakes;
mod model;
mod operator;
mod outages;
mod punctuality;
mod request_monitor;
mod restores;
mod scenario;
mod site;
mod study;
mod world;

use std::collections::BTreeMap;
use std::panic::{UnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Duration;

use moefed_platform::process::spawn;
use moefed_platform::simulation::{Simulation, describe_panic, run_simulation};
use tokio::time::{sleep, timeout};

use world::{Variant, World};

/// Simulated time within which the cluster must have recovered once the faults have stopped.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(120);

/// How often each kind of event happened, to show that the runs reach what they are meant to test.
pub type Coverage = BTreeMap<String, u64>;

#[derive(Debug, Default, PartialEq)]
pub struct Outcome {
    /// One entry per broken promise, with the evidence.
    pub violations: Vec<String>,
    pub coverage: Coverage,
    /// Equal for two runs only if they made the same scheduling decisions.
    pub fingerprint: u64,
    pub simulated_time: Duration,
}

/// Runs the scenario of one seed, with its faults.
pub fn run_seed(seed: u64) -> Outcome {
    run_scenario(seed, Variant::Plain)
}

/// Like [`run_seed`], with sites that switch between quantized and lossless transfers.
pub fn run_quantized_seed(seed: u64) -> Outcome {
    run_scenario(seed, Variant::Quantization)
}

/// Like [`run_seed`], with [`mistakes`] in the sites' training and in the operator's settings.
pub fn run_mistakes_seed(seed: u64) -> Outcome {
    run_scenario(seed, Variant::Mistakes)
}

/// Like [`run_seed`], with [`outages`] of two replicas.
pub fn run_outage_seed(seed: u64) -> Outcome {
    run_scenario(seed, Variant::Outages)
}

/// Like [`run_seed`], with three [`concurrent_studies`] whose sites overlap.
pub fn run_studies_seed(seed: u64) -> Outcome {
    run_scenario(seed, Variant::Studies)
}

fn run_scenario(seed: u64, variant: Variant) -> Outcome {
    simulate_seed(seed, async |simulation| {
        let world = World::create(simulation, variant);
        run_world(&world).await;
        (std::mem::take(&mut *world.violations.lock()), std::mem::take(&mut *world.coverage.lock()))
    })
}

/// Runs the [`restores`] of one seed.
pub fn run_restore_seed(seed: u64) -> Outcome {
    simulate_seed(seed, async |simulation| (Vec::new(), restores::run_restores(simulation).await))
}

/// Runs the [`punctuality`] check of one seed.
pub fn run_punctuality_seed(seed: u64) -> Outcome {
    simulate_seed(seed, async |simulation| (Vec::new(), punctuality::run_rounds(simulation).await))
}

/// Runs the [`double_failures`] check of one seed.
pub fn run_double_failure_seed(seed: u64) -> Outcome {
    simulate_seed(seed, async |simulation| (Vec::new(), double_failures::run_rounds(simulation).await))
}

/// Runs the rounds of one seed on [`finite_disks`].
pub fn run_disks_seed(seed: u64) -> Outcome {
    simulate_seed(seed, async |simulation| (Vec::new(), finite_disks::run_rounds(simulation).await))
}

/// Like [`run_disks_seed`], on disks that pinned versions are certain to fill.
pub fn run_full_disks_seed(seed: u64) -> Outcome {
    simulate_seed(seed, async |simulation| (Vec::new(), finite_disks::run_blocking_rounds(simulation).await))
}

/// `scenario` returns its violations and coverage. A panic in any simulated process is a violation too.
fn simulate_seed(seed: u64, scenario: impl AsyncFnOnce(Simulation) -> (Vec<String>, Coverage) + UnwindSafe) -> Outcome {
    let run = || {
        run_simulation(seed, async |simulation| {
            let (violations, coverage) = scenario(simulation.clone()).await;
            Outcome {
                violations,
                coverage,
                fingerprint: simulation.get_fingerprint(),
                simulated_time: simulation.get_elapsed_time(),
            }
        })
    };
    catch_unwind(run)
        .unwrap_or_else(|payload| Outcome { violations: vec![describe_panic(&*payload)], ..Outcome::default() })
}

async fn run_world(world: &Arc<World>) {
    tracing::info!(scenario = ?world.scenario, "starting");
    world.start_nodes();
    let creation = spawn(operator::create_cluster(world.clone()));
    world.studies[1..].iter().for_each(|it| drop(spawn(concurrent_studies::create_study(world.clone(), it.clone()))));
    if !world.scenario.has_faults_during_creation {
        // The last study is created during the faults.
        let _ = timeout(RECOVERY_TIMEOUT, world.studies[world.studies.len() / 2].wait_until_created()).await;
    }
    let sites = Vec::from_iter(world.studies.iter().flat_map(|study| site::start_sites(world, study)));

    let injector = world.simulation.start_process("faults");
    injector.spawn(faults::inject_faults(world.clone()));
    injector.spawn(operator::run_actions(world.clone()));
    if world.variant == Variant::Mistakes {
        injector.spawn(mistakes::make_mistakes(world.clone()));
    }
    if world.variant == Variant::Studies {
        injector.spawn(concurrent_studies::replace_transient_study(world.clone()));
        injector.spawn(concurrent_studies::probe_isolation(world.clone()));
    }
    sleep(world.scenario.fault_duration).await;
    injector.crash();
    faults::stop_faults(world);

    let admins = Vec::from_iter(world.studies.iter().map(|study| world.open_study_admin(study.name)));
    let admin = admins[0].clone();
    let recover = async {
        let _ = creation.await;
        operator::restore_service(world, &admin).await?;
        if world.variant == Variant::Mistakes {
            mistakes::correct_mistakes(&admin).await?;
            spawn(mistakes::correct_delayed_updates(world.clone(), admin.clone()));
        }
        spawn(operator::keep_rounds_running(admin.clone()));
        if world.variant == Variant::Studies {
            spawn(concurrent_studies::delete_abandoned_import(world.clone(), admin.clone()));
        }
        for (study, admin) in world.studies.iter().zip(&admins).skip(1) {
            study.wait_until_created().await;
            operator::restore_service(world, admin).await?;
            spawn(operator::keep_rounds_running(admin.clone()));
        }
        futures::future::join_all(sites).await;
        for (study, admin) in world.studies.iter().zip(&admins) {
            admin.wait_for_version(study.get_last_acknowledged_round()).await?;
            operator::wait_until_settled(world, admin).await?;
        }
        links::check_progress(world, &admins).await?;
        for (study, admin) in world.studies.iter().zip(&admins) {
            checker::check_history(world, study, admin).await?;
        }
        concurrent_studies::check_isolation(world).await
    };
    let result = timeout(RECOVERY_TIMEOUT, recover).await;
    let cause = match result {
        Ok(Ok(())) => return,
        Ok(Err(error)) => error.to_string(),
        Err(_) => format!("no recovery within {RECOVERY_TIMEOUT:?}"),
    };
    let descriptions = futures::future::join_all(admins.iter().map(operator::describe_cluster)).await;
    world.report_violation(format!("progress: {cause}; {}", descriptions.join("; ")));
}

/// Runs `seeds` on `thread_count` threads, and passes each outcome to `report` as soon as it is known.
pub fn run_seeds(
    run_seed: fn(u64) -> Outcome,
    seeds: std::ops::Range<u64>,
    thread_count: usize,
    report: impl Fn(u64, Outcome) + Sync,
) {
    let seeds = parking_lot::Mutex::new(seeds);
    let take_seed = || seeds.lock().next();
    std::thread::scope(|scope| {
        for _ in 0..thread_count {
            scope.spawn(|| std::iter::from_fn(take_seed).for_each(|seed| report(seed, run_seed(seed))));
        }
    });
}
