//! Finds the sites that sync but do not contribute, such as those whose privacy floors withhold everything, and a round
//! for which every site has stopped.
//!
//! A sync is not in the ledger. Each node remembers those that it served and judges them by itself, and the status names
//! the union. A restarted node therefore names a site again only after two more rounds.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use moefed_ledger::Ledger;
use moefed_platform::Lane;
use moefed_platform::process::get_unix_millis;
use moefed_protocol::Version;
use moefed_protocol::round::RoundRecord;
use moefed_rpc::Method;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::expert_advice::WINDOW_ROUND_COUNT;
use crate::node::NodeContext;
use crate::probes::{PROBE_TIMEOUT, check_quorum};

pub const LIST_IDLE_SITES: Method<(), BTreeSet<String>> = Method::new("node/list-idle-sites", Lane::Control);
/// A sync is overdue after this many rounds or periods. After one, the submission may only be deferred.
const IDLE_ROUND_COUNT: u32 = 2;
/// The sites have stopped once a round has been empty for this many periods.
const EMPTY_PERIOD_COUNT: u32 = 3;
/// A site that waits for a version repeats its request within this time.
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(60);

struct SiteRequests {
    last_request_at: Instant,
    /// The time of the first sync of each recent version.
    syncs: BTreeMap<Version, Instant>,
}

#[derive(Default)]
pub(crate) struct RecentSyncs {
    sites: Mutex<BTreeMap<Arc<str>, SiteRequests>>,
    last_paused_at: Mutex<Option<Instant>>,
    /// The last time at which the ledger expected no submission, or else this node's first look at it.
    expected_since: Mutex<Option<Instant>>,
}

impl RecentSyncs {
    pub fn record_request(&self, site: &Arc<str>, synced_version: Option<Version>) {
        let (mut sites, now) = (self.sites.lock(), Instant::now());
        let requests =
            sites.entry(site.clone()).or_insert(SiteRequests { last_request_at: now, syncs: BTreeMap::new() });
        requests.last_request_at = now;
        if let Some(version) = synced_version {
            requests.syncs.entry(version).or_insert(now);
        }
        if requests.syncs.len() > WINDOW_ROUND_COUNT {
            requests.syncs.pop_first();
        }
    }

    /// The time that rounds are paused makes no sync overdue, and the time between campaigns no round either.
    pub fn observe_schedule(&self, ledger: &Ledger) {
        if ledger.get_remaining_ms(0).is_none() {
            *self.last_paused_at.lock() = Some(Instant::now());
        }
        let mut expected_since = self.expected_since.lock();
        if expected_since.is_none() || !ledger.expects_submissions() {
            *expected_since = Some(Instant::now());
        }
    }

    /// Returns for how many periods no site has submitted, if sites did before and that means that they have stopped.
    pub fn count_empty_periods(&self, ledger: &Ledger) -> Option<u32> {
        self.observe_schedule(ledger);
        let round = ledger.get_round(ledger.get_open_round())?;
        let open_duration = Duration::from_millis(get_unix_millis().saturating_sub(round.opened_at_ms));
        let empty_duration = open_duration.min(self.expected_since.lock().as_ref()?.elapsed());
        let period_count = empty_duration.div_duration_f64(ledger.get_max_period()) as u32;
        let has_begun =
            !ledger.get_site_privacy().is_empty() || ledger.get_round(ledger.get_latest_version()).is_some();
        (has_begun && !ledger.has_result_to_publish() && period_count >= EMPTY_PERIOD_COUNT).then_some(period_count)
    }

    /// Returns the sites with an overdue sync of a version in `records`, and no submission for it or a later one.
    fn find_idle_sites(&self, ledger: &Ledger, records: &[RoundRecord]) -> BTreeSet<String> {
        let mut last_bases = BTreeMap::<&str, Version>::new();
        for contribution in records.iter().flat_map(|record| &record.contributions) {
            let base = last_bases.entry(&contribution.site).or_default();
            *base = contribution.base_version.max(*base);
        }
        let (timeout, paused_at) = (IDLE_ROUND_COUNT * ledger.get_max_period(), *self.last_paused_at.lock());
        let is_idle = |site: &str, requests: &SiteRequests| {
            let histories = ledger.iterate_histories(site);
            let submissions = histories.filter(|(_, it)| it.acknowledged.is_some() || !it.pending.is_empty());
            let last_base = submissions.map(|(base, _)| base).chain(last_bases.get(site).copied()).max();
            let is_waiting = requests.last_request_at.elapsed() < 2 * timeout + MAX_POLL_INTERVAL;
            let mut versions =
                records.iter().map(|record| record.round).take_while(|version| Some(*version) > last_base);
            versions.any(|version| {
                requests.syncs.get(&version).is_some_and(|synced_at| {
                    let has_timed_out = paused_at.iter().chain([synced_at]).all(|time| time.elapsed() >= timeout);
                    let later_records = records.iter().take_while(|record| record.round > version);
                    let round_count = later_records.filter(|record| record.reverted_to.is_none()).count();
                    round_count >= IDLE_ROUND_COUNT as usize || (is_waiting && has_timed_out)
                })
            })
        };
        let is_active = |site: &str| ledger.check_site(site).is_ok();
        let sites = self.sites.lock();
        sites
            .iter()
            .filter(|(site, it)| is_active(site) && is_idle(site, it))
            .map(|(site, _)| site.to_string())
            .collect()
    }
}

/// A node whose ledger may be out of date names no site.
pub(crate) async fn list_idle_sites(context: &NodeContext) -> BTreeSet<String> {
    if !check_quorum(context).await {
        return BTreeSet::new();
    }
    let records = context.recent_rounds.load_records(&context.ledger).await;
    context.ledger.read(|ledger| match records.first() {
        Some(record) if record.round == ledger.get_latest_version() => {
            context.recent_syncs.find_idle_sites(ledger, &records)
        }
        _ => BTreeSet::new(),
    })
}

/// Skips a node that does not answer, or whose release lacks the method.
pub(crate) async fn collect_idle_sites(context: &NodeContext) -> BTreeSet<String> {
    let nodes = context.list_nodes();
    let calls = nodes.iter().map(|node| context.rpc.call_node(node, &LIST_IDLE_SITES, &(), PROBE_TIMEOUT));
    join_all(calls).await.into_iter().flatten().flatten().collect()
}

pub(crate) fn describe_idle_sites(sites: &BTreeSet<String>) -> Option<String> {
    (!sites.is_empty()).then(|| {
        format!(
            "These sites sync, but have contributed nothing for {IDLE_ROUND_COUNT} rounds: {}. `moefed site log` at a \
             site says whether its privacy floors or budget withhold its training.",
            Vec::from_iter(sites.iter().map(String::as_str)).join(", ")
        )
    })
}

pub(crate) fn describe_empty_round(round: Version, period_count: u32) -> String {
    format!(
        "No site has submitted to round {round} for {period_count} periods, so no version is published. Ask the sites to \
         check their training jobs, and to run `moefed site check` (runbook MoefedNoSubmissions)."
    )
}
