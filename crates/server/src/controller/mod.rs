//! The duties of the ledger leader. Every node runs these tasks, and they act only while it leads.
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

use moefed_platform::process::spawn_essential;
use moefed_protocol::NodeId;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use self::node_health::NodeHealth;
use crate::failure_detector::TICK_INTERVAL;
use crate::node::NodeContext;
use crate::probes::NodeReport;

struct Controller {
    context: NodeContext,
    /// Empty while this node does not lead.
    health: Mutex<BTreeMap<NodeId, NodeHealth>>,
    publication_delay: Mutex<Option<String>>,
    /// When a node that answered this leader last left the membership.
    node_removed_at: Mutex<Option<Instant>>,
    is_api_unreachable: AtomicBool,
}

pub(crate) fn spawn_tasks(context: &NodeContext) {
    let controller = Arc::new(Controller {
        context: context.clone(),
        health: Mutex::default(),
        publication_delay: Mutex::default(),
        node_removed_at: Mutex::default(),
        is_api_unreachable: AtomicBool::default(),
    });
    spawn_essential(controller.clone().run_manifest_archival());
    spawn_essential(controller.clone().run_archive_indexing());
    spawn_essential(controller.clone().run_heartbeats());
    spawn_essential(controller.clone().run_api_probes());
    spawn_essential(controller.clone().run_leadership());
    spawn_essential(controller.clone().run_voter_replacement());
    spawn_essential(controller.clone().run_storage_declarations());
    spawn_essential(controller.clone().run_leases());
    spawn_essential(controller.clone().run_holds());
    spawn_essential(controller.clone().run_rounds());
    spawn_essential(controller.clone().run_link_checks());
    spawn_essential(controller.clone().run_substitutions());
    spawn_essential(controller.run_membership());
}

impl Controller {
    fn is_leader(&self) -> bool {
        *self.context.ledger.consensus.subscribe_leader().borrow() == Some(self.context.config.node_id.0)
    }

    /// Applies `read` to the latest report of each node that is up.
    fn map_reports<T>(&self, read: impl Fn(&NodeReport) -> T) -> BTreeMap<NodeId, T> {
        let health_by_node = self.health.lock();
        health_by_node.iter().filter_map(|(node, health)| Some((*node, read(health.get_current_report()?)))).collect()
    }

    fn has_stripe_majorities(&self, is_available: impl Fn(NodeId) -> bool) -> bool {
        let ledger = &self.context.ledger;
        ledger.read(|ledger| ledger.get_placement().stripes.iter().all(|stripe| stripe.has_majority(&is_available)))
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
