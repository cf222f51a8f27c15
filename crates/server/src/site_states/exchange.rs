//! Keeps every node's table of contacts complete, and on its disk. The ledger has no part in it.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use futures::future::join_all;
use moefed_platform::Lane;
use moefed_platform::process::{get_unix_millis, run_blocking};
use moefed_protocol::NodeId;
use moefed_protocol::site_state::SiteLog;
use moefed_record::{decode_record, encode_record};
use moefed_rpc::Method;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::contacts::{ContactTable, Contacts, Millis};
use crate::node::NodeContext;
use crate::probes::PROBE_TIMEOUT;

const LIST_CONTACTS: Method<Option<Duration>, Contacts> = Method::new("node/list-site-contacts", Lane::Control);
const GET_SITE_LOG: Method<String, Option<(Millis, SiteLog)>> = Method::new("node/get-site-log", Lane::Control);
const EXCHANGE_INTERVAL: Duration = Duration::from_secs(10);
/// A node's whole table also has what it learned from nodes that have failed since.
const WHOLE_TABLE_INTERVAL: Duration = Duration::from_secs(600);
const FILE_PREFIX: &str = "site-contacts-";
const FILE_FORMAT: u32 = 1;

/// When the last successful requests to a node were sent.
#[derive(Clone, Copy)]
struct ExchangeTimes {
    recent: Instant,
    whole: Instant,
}

#[derive(Default)]
pub(crate) struct SiteContacts {
    pub table: Mutex<ContactTable>,
    exchange_times: Mutex<BTreeMap<NodeId, ExchangeTimes>>,
}

pub(crate) fn register_handlers(context: &NodeContext) {
    context.rpc.register_handler(LIST_CONTACTS, context, async |context, max_age, _| {
        Ok(context.site_contacts.table.lock().list_contacts(max_age))
    });
    context.rpc.register_handler(GET_SITE_LOG, context, async |context, site, _| {
        Ok(context.site_contacts.table.lock().get_log(&site))
    });
}

/// Skips a node that does not answer, or whose release lacks the method.
pub(crate) async fn fetch_contacts(context: &NodeContext) {
    let SiteContacts { table, exchange_times } = &context.site_contacts;
    let other_nodes = context.list_nodes().into_iter().filter(|node| node.id != context.config.node_id);
    let calls = other_nodes.map(|node| async move {
        let (now, times) = (Instant::now(), exchange_times.lock().get(&node.id).copied());
        let times = times.filter(|times| now - times.whole < WHOLE_TABLE_INTERVAL);
        let max_age = times.map(|times| now - times.recent + PROBE_TIMEOUT);
        if let Ok(contacts) = context.rpc.call_node(&node, &LIST_CONTACTS, &max_age, PROBE_TIMEOUT).await {
            table.lock().merge_contacts(contacts, now.elapsed());
            exchange_times
                .lock()
                .insert(node.id, ExchangeTimes { recent: now, whole: times.map_or(now, |it| it.whole) });
        }
    });
    join_all(calls).await;
}

/// Returns the latest log that a reachable node holds. Only the node that received a log keeps it, and in memory: the
/// agent repeats it with every report.
pub(crate) async fn fetch_site_log(context: &NodeContext, site: &String) -> Option<SiteLog> {
    let nodes = context.list_nodes();
    let calls = nodes.iter().map(|node| context.rpc.call_node(node, &GET_SITE_LOG, site, PROBE_TIMEOUT));
    join_all(calls).await.into_iter().flatten().flatten().min_by_key(|(age, _)| *age).map(|(_, log)| log)
}

fn get_file_path(context: &NodeContext) -> PathBuf {
    context.config.data_directory.join(format!("{FILE_PREFIX}{}", context.ledger.study))
}

/// `names` are those of the data directory.
pub(crate) async fn remove_deleted_contacts(context: &NodeContext, names: &[String]) {
    for name in names {
        let study = name.strip_prefix(FILE_PREFIX).and_then(|suffix| suffix.split('.').next()?.parse().ok());
        if study.is_some_and(|study| context.ledger.read(|ledger| ledger.is_study_deleted(study))) {
            let (file_system, path) = (context.file_system.clone(), context.config.data_directory.join(name));
            if let Err(error) = run_blocking(move || file_system.remove_file(&path)).await {
                tracing::debug!(name, %error, "cannot remove the contacts of a deleted study");
            }
        }
    }
}

/// A missing or damaged file costs only the contacts that no other node has.
async fn load_contacts(context: &NodeContext) {
    let (file_system, path) = (context.file_system.clone(), get_file_path(context));
    let record = run_blocking(move || file_system.read_file(&path)).await.unwrap_or_default();
    if let Ok((saved_at_ms, contacts)) = decode_record::<(u64, Contacts)>(FILE_FORMAT, &record) {
        let age = Duration::from_millis(get_unix_millis().saturating_sub(saved_at_ms));
        context.site_contacts.table.lock().merge_contacts(contacts, age);
    }
}

async fn save_contacts(context: &NodeContext) {
    let contacts = {
        let mut table = context.site_contacts.table.lock();
        std::mem::take(&mut table.has_changed).then(|| (get_unix_millis(), table.list_contacts(None)))
    };
    let Some(contacts) = contacts else { return };
    let (file_system, path) = (context.file_system.clone(), get_file_path(context));
    let save = move || file_system.write_file_atomically(&path, &encode_record(FILE_FORMAT, &contacts));
    if let Err(error) = run_blocking(save).await {
        tracing::debug!(%error, "cannot save the sites' last contacts");
        context.site_contacts.table.lock().has_changed = true;
    }
}

pub(crate) async fn run_exchange(context: NodeContext) {
    load_contacts(&context).await;
    loop {
        sleep(EXCHANGE_INTERVAL).await;
        fetch_contacts(&context).await;
        save_contacts(&context).await;
    }
}
