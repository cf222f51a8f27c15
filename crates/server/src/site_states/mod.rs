//! The state of every site of the study: what its agent reported, or else what its requests show.

mod contacts;
mod exchange;

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, UNIX_EPOCH};

use moefed_ledger::Ledger;
use moefed_platform::process::get_unix_millis;
use moefed_protocol::FeatureLevel;
use moefed_protocol::site_state::{SiteInfo, SiteState};
use moefed_protocol::status::ClusterStatus;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

use self::contacts::Contact;
pub(crate) use self::exchange::{
    SiteContacts, fetch_contacts, fetch_site_log, register_handlers, remove_deleted_contacts, run_exchange,
};
use crate::node::NodeContext;
use crate::request_metrics::SingleLabel;

/// A site without an agent sends no request while it trains, so it is silent only after this many periods.
const SILENT_PERIOD_COUNT: u32 = 3;
const MIN_SILENCE_DURATION: Duration = Duration::from_secs(30);
/// Nothing restarts such a site at once, so a shorter silence is no problem, even in a study with short rounds.
const SCRIPT_RESTART_DURATION: Duration = Duration::from_secs(1800);
const MAX_NAMED_SITE_COUNT: usize = 8;

fn derive_state(ledger: &Ledger, site: &str, contact: Option<&Contact>, is_idle: bool) -> SiteState {
    let Some(contact) = contact else {
        // A restored cluster has no contacts.
        let has_submitted = ledger.get_site_privacy().contains_key(site);
        return if has_submitted { SiteState::Silent } else { SiteState::NeverConnected };
    };
    match contact.get_report() {
        Some(report) if report.is_expired() => SiteState::Silent,
        Some(report) => report.state,
        None if contact.get_age() > MIN_SILENCE_DURATION.max(SILENT_PERIOD_COUNT * ledger.get_max_period()) => {
            SiteState::Silent
        }
        None if ledger.get_package_hash().is_some() => SiteState::AwaitingApproval,
        None if is_idle => SiteState::Withheld,
        None => SiteState::Ready,
    }
}

/// Returns whether the operator should act on `site`. A script may end while no submission is expected.
fn has_problem(ledger: &Ledger, site: &SiteInfo, contact: &Contact, expects_submissions: bool) -> bool {
    match site.state {
        SiteState::AwaitingApproval | SiteState::Failed => !ledger.is_finished(),
        // [`crate::idle_sites`] describes the others.
        SiteState::Withheld => site.has_agent && expects_submissions,
        SiteState::Silent => expects_submissions && (site.has_agent || contact.get_age() > SCRIPT_RESTART_DURATION),
        SiteState::NeverConnected | SiteState::Installing | SiteState::Ready => false,
    }
}

pub(crate) struct SiteStates {
    pub sites: Vec<SiteInfo>,
    /// The names of the sites on which the operator should act.
    problem_sites: BTreeMap<SiteState, Vec<String>>,
}

impl SiteStates {
    /// Uses this node's table, which [`fetch_contacts`] brings up to date.
    pub fn collect(context: &NodeContext, idle_sites: &BTreeSet<String>) -> Self {
        let (contacts, now_ms) = (context.site_contacts.table.lock().list_contacts(None), get_unix_millis());
        let format_time = |contact: &Contact| {
            let time = UNIX_EPOCH + Duration::from_millis(now_ms).saturating_sub(contact.get_age());
            humantime::format_rfc3339_seconds(time).to_string()
        };
        let mut states = Self { sites: Vec::new(), problem_sites: BTreeMap::new() };
        context.ledger.read(|ledger| {
            // A node of an earlier release records no contacts.
            let expects_submissions = ledger.expects_submissions() && ledger.get_feature_level() >= FeatureLevel::V5;
            for account in ledger.iterate_sites().filter(|account| account.check_active().is_ok()) {
                let name = &account.spec.name;
                let contact = contacts.get(name.as_str());
                let report = contact.and_then(Contact::get_report);
                let site = SiteInfo {
                    name: name.clone(),
                    state: derive_state(ledger, name, contact, idle_sites.contains(name)),
                    last_contact: contact.map(format_time),
                    has_agent: report.is_some(),
                    package_hash: report.and_then(|report| report.package_hash),
                    has_log: report.is_some_and(|report| report.has_log),
                };
                if contact.is_some_and(|contact| has_problem(ledger, &site, contact, expects_submissions)) {
                    states.problem_sites.entry(site.state).or_default().push(name.clone());
                }
                states.sites.push(site);
            }
        });
        states
    }

    pub fn add_to_status(&self, status: &mut ClusterStatus) {
        self.sites.iter().for_each(|site| *status.site_states.entry(site.state).or_default() += 1);
        // Without a quorum, no node can serve a site.
        if status.ledger_leader.is_some() {
            status.problems.extend(self.problem_sites.iter().map(|(state, names)| describe_problem(*state, names)));
        }
    }

    pub fn register_metrics(&self, registry: &mut Registry) {
        let [counts, problem_counts] = [(); 2].map(|()| Family::<SingleLabel, Gauge>::default());
        for state in SiteState::ALL {
            let label = [("state", state.get_name().to_owned())];
            counts.get_or_create(&label).set(self.sites.iter().filter(|site| site.state == state).count() as i64);
            problem_counts.get_or_create(&label).set(self.problem_sites.get(&state).map_or(0, Vec::len) as i64);
        }
        registry.register("sites", "The number of sites in a state", counts);
        registry.register("sites_with_problem", "Those of them that the status names in a problem", problem_counts);
    }
}

fn describe_problem(state: SiteState, names: &[String]) -> String {
    let remedy = match state {
        SiteState::Failed => "`moefed sites --log SITE` shows the traceback, if the site sent one",
        SiteState::AwaitingApproval => {
            "Each needs a running agent, and `moefed site approve` or a reviewer's signature"
        }
        SiteState::Withheld => {
            "`moefed site log` at a site says whether its floors, budget or approval withhold its training"
        }
        _ => "Ask them to check their service, and to run `moefed site check`",
    };
    let (named, omitted) = names.split_at(names.len().min(MAX_NAMED_SITE_COUNT));
    let remainder = if omitted.is_empty() { String::new() } else { format!(" and {} more", omitted.len()) };
    format!("These sites have the state {}: {}{remainder}. {remedy}.", state.get_name(), named.join(", "))
}
