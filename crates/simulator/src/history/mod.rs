//! The record of a run, combined from the files of any number of machines.
//!
//! Only the order of each site's own events matters, so the checks do not depend on the machines' clocks.

mod event;
mod file;

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, bail, ensure};
use moefed_protocol::{Hash, ModelLayout, Version};

pub use event::*;
pub use file::HistoryWriter;

use crate::synthetic::build_layout;
use crate::workload::WorkloadSubmission;

/// A submission of the workload, with what its site recorded about it.
#[derive(Debug)]
pub struct SubmissionHistory {
    /// Without the experts that the site's planner left out.
    pub plan: WorkloadSubmission,
    pub offered_expert_count: usize,
    pub events: Vec<SiteEvent>,
}

impl SubmissionHistory {
    pub fn iterate_syncs(&self) -> impl Iterator<Item = &SyncRecord> {
        self.events.iter().filter_map(|event| if let SiteEvent::Synced(sync) = event { Some(sync) } else { None })
    }

    /// Yields more than one record if the site lost its spool.
    pub fn iterate_preparations(&self) -> impl Iterator<Item = &PrepareRecord> {
        self.events.iter().filter_map(|event| if let SiteEvent::Prepared(record) = event { Some(record) } else { None })
    }

    pub fn find_background_download(&self) -> Option<&BackgroundRecord> {
        self.events.iter().rev().find_map(|event| match event {
            SiteEvent::BackgroundDownloaded(record) => Some(record),
            _ => None,
        })
    }

    pub fn find_decision(&self) -> Option<&Decision> {
        self.events
            .iter()
            .find_map(|event| if let SiteEvent::Decided(decision) = event { Some(decision) } else { None })
    }
}

#[derive(Debug)]
pub struct History {
    pub start: RunStart,
    pub layout: ModelLayout,
    /// Every submission of the workload, in round order.
    pub submissions: BTreeMap<SubmissionKey, SubmissionHistory>,
    pub publications: BTreeMap<Version, Publication>,
    pub exports: Vec<(Version, Hash)>,
    pub faults: Vec<InjectedFault>,
    pub node_samples: Vec<NodeSample>,
    /// Present if the run had several zones on one machine.
    pub cross_zone_peer_bytes: Option<u64>,
    pub abort_messages: Vec<String>,
}

impl History {
    pub fn load(paths: &[impl AsRef<Path>]) -> anyhow::Result<Self> {
        let mut first_header = None;
        let mut all_events = Vec::new();
        for path in paths.iter().map(AsRef::as_ref) {
            let (header, events) = file::read_events(path).with_context(|| format!("history {}", path.display()))?;
            ensure!(
                *first_header.get_or_insert_with(|| header.clone()) == header,
                "history {} is of another cluster or workload than {}",
                path.display(),
                paths[0].as_ref().display()
            );
            all_events.extend(events);
        }
        Self::from_events(all_events)
    }

    pub fn from_events(mut events: Vec<Event>) -> anyhow::Result<Self> {
        let start_index = events.iter().position(|event| matches!(event, Event::Started(_)));
        let Some(Event::Started(start)) = start_index.map(|index| events.remove(index)) else {
            bail!("no history records the start of the run: include the observer's");
        };
        start.workload.validate().context("the history's workload")?;
        let submissions = start.workload.iterate_submissions().map(|(round, plan)| {
            (
                SubmissionKey { round, site: plan.site },
                SubmissionHistory { plan: plan.clone(), offered_expert_count: plan.tokens.0.len(), events: Vec::new() },
            )
        });
        let mut history = Self {
            layout: build_layout(&start.workload.model)?,
            submissions: submissions.collect(),
            start: *start,
            publications: BTreeMap::new(),
            exports: Vec::new(),
            faults: Vec::new(),
            node_samples: Vec::new(),
            cross_zone_peer_bytes: None,
            abort_messages: Vec::new(),
        };
        events.into_iter().try_for_each(|event| history.add_event(event))?;
        Ok(history)
    }

    fn add_event(&mut self, event: Event) -> anyhow::Result<()> {
        match event {
            Event::Header(_) | Event::Started(_) => bail!("the histories contain more than one run"),
            Event::Site(key, event) => {
                let SubmissionKey { round, site } = key;
                let Some(submission) = self.submissions.get_mut(&key) else {
                    bail!("the workload has no submission of site {site} in round {round}");
                };
                ensure!(
                    !matches!(event, SiteEvent::Decided(_)) || submission.find_decision().is_none(),
                    "site {site} appears in more than one history"
                );
                if let SiteEvent::Planned(record) = &event {
                    submission.plan.tokens.0.retain(|expert, _| record.experts.contains(expert));
                    submission.offered_expert_count = record.offered_expert_count;
                }
                submission.events.push(event);
            }
            Event::Published(publication) => drop(self.publications.insert(publication.record.round, publication)),
            Event::Exported { version, weights_digest } => self.exports.push((version, weights_digest)),
            Event::Fault(fault) => self.faults.push(fault),
            Event::NodeSample(sample) => self.node_samples.push(sample),
            Event::CrossZonePeerBytes(byte_count) => self.cross_zone_peer_bytes = Some(byte_count),
            Event::Aborted { message } => self.abort_messages.push(message),
        }
        Ok(())
    }

    /// Returns the last version up to which every publication is recorded.
    pub fn get_last_version(&self) -> Version {
        Version((1..).take_while(|version| self.publications.contains_key(&Version(*version))).count() as u64)
    }
}
