//! The duties of the ledger leader. Every node runs these tasks for each study, and they act only while it leads.
//!
//! The controller keeps no durable state. The ledger cannot check a decision that depends on the leader's timers or on
//! the nodes' reports, so such a decision is proposed only in the term in which those were read.

mod api_probe;
mod archive_index;
mod heartbeats;
mod holds;
mod leadership;
mod load;
mod manifests;
mod membership;
mod move_links;
mod node_health;
mod overload_filter;
mod rounds;
mod storage;
mod substitutes;
mod voters;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use moefed_protocol::NodeId;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use self::node_health::NodeHealth;
use crate::failure_detector::TICK_INTERVAL;
use crate::node::NodeContext;
use crate::probes::NodeReport;

pub(crate) struct Controller {
    context: NodeContext,
    /// In a named study, the default study's controller, which has the duties for the whole cluster.
    cluster: Option<Arc<Controller>>,
    /// Empty while this node does not lead.
    health: Mutex<BTreeMap<NodeId, NodeHealth>>,
    publication_delay: Mutex<Option<String>>,
    /// When a node that answered this leader last left the membership.
    node_removed_at: Mutex<Option<Instant>>,
    is_api_unreachable: AtomicBool,
}

impl Controller {
    pub(crate) fn start(context: &NodeContext, cluster: Option<Arc<Self>>) -> Arc<Self> {
        let controller = Arc::new(Self {
            context: context.clone(),
            cluster,
            health: Mutex::default(),
            publication_delay: Mutex::default(),
            node_removed_at: Mutex::default(),
            is_api_unreachable: AtomicBool::default(),
        });
        let ledger = &context.ledger;
        ledger.spawn_task(controller.clone().run_manifest_archival());
        ledger.spawn_task(controller.clone().run_archive_indexing());
        ledger.spawn_task(controller.clone().run_heartbeats());
        if context.is_default_study() {
            ledger.spawn_task(controller.clone().run_api_probes());
            ledger.spawn_task(controller.clone().run_leadership());
            ledger.spawn_task(controller.clone().run_voter_replacement());
            ledger.spawn_task(controller.clone().run_storage_declarations());
        }
        ledger.spawn_task(controller.clone().run_leases());
        ledger.spawn_task(controller.clone().run_holds());
        ledger.spawn_task(controller.clone().run_rounds());
        ledger.spawn_task(controller.clone().run_link_checks());
        ledger.spawn_task(controller.clone().run_substitutions());
        ledger.spawn_task(controller.clone().run_membership());
        ledger.spawn_task(crate::site_states::run_exchange(context.clone()));
        controller
    }

    fn is_leader(&self) -> bool {
        *self.context.ledger.consensus.subscribe_leader().borrow() == Some(self.context.config.node_id.0)
    }

    /// Applies `read` to the latest report of each node that is up.
    fn map_reports<T>(&self, read: impl Fn(&NodeReport) -> T) -> BTreeMap<NodeId, T> {
        let health_by_node = self.health.lock();
        health_by_node.iter().filter_map(|(node, health)| Some((*node, read(health.get_current_report()?)))).collect()
    }

    /// In the default study, it covers the stripes of all studies.
    fn has_stripe_majorities(&self, is_available: impl Fn(NodeId) -> bool) -> bool {
        self.context
            .ledger
            .read(|ledger| ledger.iterate_distinct_placements().all(|stripe| stripe.has_majority(&is_available)))
    }

    /// Returns the term in which this node leads.
    async fn wait_for_leader_term(&self) -> u64 {
        loop {
            self.wait_until_leader().await;
            match self.context.ledger.consensus.get_leader_term() {
                Some(term) => return term,
                None => sleep(TICK_INTERVAL).await,
            }
        }
    }

    fn is_leader_in(&self, term: u64) -> bool {
        self.context.ledger.consensus.get_leader_term() == Some(term)
    }

    async fn wait_until_leader(&self) {
        let own_id = Some(self.context.config.node_id.0);
        let mut leader = self.context.ledger.consensus.subscribe_leader();
        leader.wait_for(|leader| *leader == own_id).await.expect("the context owns the sender");
    }
}
