//! One node's table of each site's last request and last report. It performs no I/O.
//!
//! Tables merge by keeping the later of two times. Nodes exchange ages, not times, so their clocks need not agree.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use moefed_protocol::Hash;
use moefed_protocol::site_state::{AgentReport, SiteLog, SiteState};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// Agents together send about one report in this time, within the two limits below.
const REPORT_SPACING: Duration = Duration::from_millis(25);
const MIN_REPORT_INTERVAL: Duration = Duration::from_secs(2);
const MAX_REPORT_INTERVAL: Duration = Duration::from_secs(30);
const MISSED_REPORT_COUNT: u32 = 3;
/// Covers an agent's failover to another node, and the exchange of tables.
const SILENCE_MARGIN: Duration = Duration::from_secs(20);

/// Milliseconds since the table's creation or, outside a table, since a moment that the holder knows.
pub type Millis = i64;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    time: Millis,
    /// The site is silent once the report is this old.
    lifetime: Millis,
    pub state: SiteState,
    pub package_hash: Option<Hash>,
    pub has_log: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contact {
    time: Millis,
    report: Option<Report>,
}

impl Contact {
    fn shift_times(&self, offset: Millis) -> Self {
        let report = self.report.clone().map(|report| Report { time: report.time + offset, ..report });
        Self { time: self.time + offset, report }
    }

    /// For a contact that is relative to the present.
    pub fn get_age(&self) -> Duration {
        Duration::from_millis(self.time.min(0).unsigned_abs())
    }

    /// Returns `None` also if the site has since continued without its agent.
    pub fn get_report(&self) -> Option<&Report> {
        self.report.as_ref().filter(|report| self.time <= report.time + report.lifetime)
    }
}

impl Report {
    /// For a report that is relative to the present.
    pub fn is_expired(&self) -> bool {
        self.time + self.lifetime < 0
    }
}

pub type Contacts = BTreeMap<Arc<str>, Contact>;

struct Entry {
    contact: Contact,
    /// When this node itself last served the site.
    served_at: Option<Instant>,
    /// That of the contact's report, if this node received it.
    log: Option<SiteLog>,
}

pub struct ContactTable {
    created_at: Instant,
    entries: BTreeMap<Arc<str>, Entry>,
    /// Whether an entry has changed since its user last reset this.
    pub has_changed: bool,
}

impl Default for ContactTable {
    fn default() -> Self {
        Self { created_at: Instant::now(), entries: BTreeMap::new(), has_changed: false }
    }
}

impl ContactTable {
    fn get_time(&self, instant: Instant) -> Millis {
        (instant - self.created_at).as_millis() as Millis
    }

    pub fn get_report_interval(&self) -> Duration {
        (REPORT_SPACING * self.entries.len() as u32).clamp(MIN_REPORT_INTERVAL, MAX_REPORT_INTERVAL)
    }

    fn get_entry(&mut self, site: &Arc<str>, time: Millis) -> &mut Entry {
        let contact = Contact { time, report: None };
        self.has_changed |= self.entries.get(site).is_none_or(|entry| entry.contact.time < time);
        let entry = self.entries.entry(site.clone()).or_insert(Entry { contact, served_at: None, log: None });
        entry.contact.time = entry.contact.time.max(time);
        entry
    }

    pub fn record_request(&mut self, site: &Arc<str>) {
        let now = Instant::now();
        self.get_entry(site, self.get_time(now)).served_at = Some(now);
    }

    pub fn record_report(&mut self, site: &Arc<str>, AgentReport { state, package_hash, log }: AgentReport) {
        self.record_request(site);
        let lifetime = (MISSED_REPORT_COUNT * self.get_report_interval() + SILENCE_MARGIN).as_millis() as Millis;
        let entry = self.entries.get_mut(site).expect("the request was recorded");
        entry.contact.report =
            Some(Report { time: entry.contact.time, lifetime, state, package_hash, has_log: log.is_some() });
        entry.log = log;
    }

    /// Returns contacts relative to the present: all, or those of the sites that this node served within `max_age`.
    pub fn list_contacts(&self, max_age: Option<Duration>) -> Contacts {
        let now = Instant::now();
        let is_selected =
            |entry: &Entry| max_age.is_none_or(|max_age| entry.served_at.is_some_and(|time| now - time <= max_age));
        let entries = self.entries.iter().filter(|(_, entry)| is_selected(entry));
        entries.map(|(site, entry)| (site.clone(), entry.contact.shift_times(-self.get_time(now)))).collect()
    }

    /// `contacts` are relative to a moment no earlier than `age` ago. So no exchange makes a contact appear later.
    pub fn merge_contacts(&mut self, contacts: Contacts, age: Duration) {
        // Each of the three truncations to milliseconds could add one.
        let offset = self.get_time(Instant::now()) - age.as_millis() as Millis - 3;
        for (site, contact) in contacts {
            let Contact { time, report } = contact.shift_times(offset);
            let entry = self.get_entry(&site, time);
            if report.as_ref().map(|it| it.time) > entry.contact.report.as_ref().map(|it| it.time) {
                (entry.contact.report, entry.log) = (report, None);
            }
        }
    }

    /// Returns the log of the site's last report with the age of that, if this node received it.
    pub fn get_log(&self, site: &str) -> Option<(Millis, SiteLog)> {
        let entry = self.entries.get(site)?;
        Some((self.get_time(Instant::now()) - entry.contact.report.as_ref()?.time, entry.log.clone()?))
    }
}
