//! Mistakes in training and in its settings: a site with far too large deltas, a learning rate that makes every site's
//! too large, a reservation that excludes every site, and a finish. Sites also leave shared tensors untrained.
//!
//! A refused site waits for the next version, as the shipped loop does. Once the operator has corrected the settings,
//! the run's ordinary progress check therefore requires that rounds resume without a revert or a restart.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use moefed_client::{Admin, ClientError};
use moefed_protocol::admin::{AccountSpec, AdminAction, Role};
use moefed_protocol::api::RoundInfo;
use moefed_protocol::instructions::Reservation;
use moefed_protocol::round::RoundRecord;
use moefed_protocol::{ExpertIndex, Hash, Receipt, RefusalReason, Settings};
use tokio::time::sleep;

use crate::history::History;
use crate::model::{EXPERT_COUNT, Parameters};
use crate::world::World;

const MAX_MISTAKE_INTERVAL: Duration = Duration::from_secs(3);
const CORRECTION_INTERVAL: Duration = Duration::from_secs(10);
const FAULTY_SITE_INDEX: usize = 0;
/// An account that never submits.
const ABSENT_SITE: &str = "absent-site";
/// A power of two, so that every encoding keeps the deltas exact.
const FAULTY_SCALE: f32 = 65_536.0;
/// Between the RMS of normal deltas and that of faulty ones.
const MAX_NORMAL_RMS: f64 = 0.01;
const SCALE_KEY: &str = "has_faulty_scale";
const CORRECTED_KEY: &str = "is_corrected";

/// Returns the deltas that site `index` sends in `round` instead of `deltas`.
pub fn alter_deltas(world: &World, index: usize, round: Option<RoundInfo>, deltas: &Parameters) -> Parameters {
    let simulation = &world.simulation;
    let is_faulty = round.is_some_and(|round| round.training_config.get(SCALE_KEY) == Some(&true.into()))
        || (index == FAULTY_SITE_INDEX && !*world.have_faults_stopped.borrow() && simulation.choose_bool(0.5));
    let are_trained = [(); 2].map(|()| simulation.choose_bool(0.4));
    deltas.scale_values(if is_faulty { FAULTY_SCALE } else { 1.0 }, are_trained)
}

pub async fn make_mistakes(world: Arc<World>) -> Result<(), ClientError> {
    world.wait_until_created().await;
    let (admin, simulation) = (world.open_admin(), &world.simulation);
    let account = AccountSpec { name: ABSENT_SITE.into(), role: Role::Site, token_hash: Hash::default() };
    admin.execute(AdminAction::AddAccounts { accounts: vec![account] }).await?;
    let scale_probability = world.choose_item(&[0.0, 0.4]);
    loop {
        sleep(simulation.choose_duration(MAX_MISTAKE_INTERVAL)).await;
        let experts = (0..EXPERT_COUNT as u32).map(ExpertIndex).collect();
        let reservation =
            simulation.choose_bool(0.4).then(|| Reservation { experts, sites: [ABSENT_SITE.into()].into() });
        let has_faulty_scale = simulation.choose_bool(scale_probability);
        replace_instructions(&admin, reservation, (SCALE_KEY, has_faulty_scale)).await?;
        if simulation.choose_bool(0.15) {
            admin.execute(AdminAction::FinishStudy).await?;
            sleep(simulation.choose_duration(MAX_MISTAKE_INTERVAL)).await;
            admin.execute(AdminAction::ResumeRounds).await?;
        }
    }
}

/// The new key makes a mistake that is still in transit fail, because it expects other settings.
pub async fn correct_mistakes(admin: &Admin) -> Result<(), ClientError> {
    replace_instructions(admin, None, (CORRECTED_KEY, true)).await
}

/// Undoes an unconditional change of the settings that was still in transit at the correction, and so has restored a
/// mistake. It corrects each such change once. Never returns unless a request fails.
pub async fn correct_delayed_updates(world: Arc<World>, admin: Admin) -> Result<(), ClientError> {
    loop {
        sleep(CORRECTION_INTERVAL).await;
        let settings = admin.get_round().await?.settings;
        if world.studies[0].history.lock().unconditional_settings.extract_if(.., |it| *it == settings).next().is_some()
        {
            tracing::info!("an unconditional update has replaced the corrected settings");
            correct_mistakes(&admin).await?;
        }
    }
}

async fn replace_instructions(
    admin: &Admin,
    reservation: Option<Reservation>,
    (key, value): (&str, bool),
) -> Result<(), ClientError> {
    let update = |settings| {
        let reservations = Some(Vec::from_iter(reservation.clone()));
        Ok(Settings { reservations, training_config: Some([(key.into(), value.into())].into()), ..settings })
    };
    admin.update_settings(update).await.map(drop)
}

/// Returns whether one of the mistakes explains the refusal. None explains that of normal deltas as an outlier.
pub fn is_caused_by_mistake(receipt: &Receipt) -> bool {
    matches!(receipt.reason, Some(RefusalReason::ReservedExpert | RefusalReason::StudyFinished))
        || receipt.outlier.as_ref().is_some_and(|outlier| outlier.value > MAX_NORMAL_RMS)
}

/// Once two other sites have contributed, faulty deltas reach a version only if another site has sent some too.
pub fn check_outliers(history: &History, records: &[RoundRecord]) -> Vec<String> {
    let faulty_inputs = history.inputs.iter().filter(|input| input.deltas.compute_rms() > MAX_NORMAL_RMS);
    if BTreeSet::from_iter(faulty_inputs.map(|input| &input.site)).len() > 1 {
        return Vec::new();
    }
    let (mut violations, mut earlier_sites) = (Vec::new(), BTreeSet::<&String>::new());
    for record in records {
        for contribution in &record.contributions {
            let has_peers = earlier_sites.iter().filter(|site| ***site != contribution.site).count() >= 2;
            if has_peers && contribution.magnitude.is_some_and(|magnitude| f64::from(magnitude.rms) > MAX_NORMAL_RMS) {
                violations.push(format!("outliers: round {} merges {contribution:?}", record.round));
            }
        }
        earlier_sites.extend(record.contributions.iter().map(|contribution| &contribution.site));
    }
    violations
}
