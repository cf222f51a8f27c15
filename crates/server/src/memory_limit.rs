//! The node's memory budget: it divides the memory of the cgroup or machine among buffers, overhead and running sums.

use moefed_protocol::NodeSpec;
use moefed_protocol::config::{NodeConfig, NodeResources};
use sysinfo::{MemoryRefreshKind, ProcessRefreshKind, ProcessesToUpdate, RefreshKind, System, get_current_pid};

use crate::NodeError;

/// With the default buffers, this makes the 1.5 GB that a node may take beyond its sums at 4,000 sites. It covers
/// connections, the ledger, a publication's temporary sums and what the allocator retains (journal/tuning.md).
const OVERHEAD_BYTES: u64 = 1152 << 20;

/// Lowers `buffer_memory_bytes` and `sum_memory_bytes` to what fits. A configured value is lowered too, because release
/// 0.1.0 wrote its default for the sums into every node's file.
pub(crate) fn apply_memory_budget(config: &mut NodeConfig) -> Result<(), NodeError> {
    let memory_bytes = read_memory_limit().map_err(|cause| NodeError::Io {
        action: "read the memory limit".into(),
        source: std::io::Error::other(cause.to_string()),
    })?;
    let own_spec = config.nodes.iter().find(|spec| spec.id == config.node_id);
    let local_node_count = config.nodes.iter().filter(|spec| get_host(spec) == own_spec.and_then(get_host)).count();
    divide_memory(memory_bytes / local_node_count.max(1) as u64, &mut config.resources);
    let NodeResources { sum_memory_bytes, buffer_memory_bytes, .. } = config.resources;
    tracing::info!(sum_memory_bytes, buffer_memory_bytes, memory_bytes, local_node_count, "divided the memory budget");
    Ok(())
}

fn get_host(spec: &NodeSpec) -> Option<&str> {
    spec.peer_address.rsplit_once(':').map(|(host, _)| host)
}

/// Returns the lowest limit of this process's cgroup and its ancestors, or the machine's memory if that is less.
fn read_memory_limit() -> Result<u64, Box<dyn std::error::Error>> {
    let mut system = System::new_with_specifics(RefreshKind::nothing().with_memory(MemoryRefreshKind::everything()))?;
    let pid = get_current_pid()?;
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), false, ProcessRefreshKind::nothing());
    let limits = system.process(pid).and_then(|process| process.cgroup_limits());
    Ok(limits.map_or(system.total_memory(), |limits| limits.total_memory))
}

/// The operating system gets a quarter of what buffers and overhead leave. A machine that is too small for
/// [`OVERHEAD_BYTES`] serves few sites, and keeps three quarters of its memory for their overhead.
fn divide_memory(memory_bytes: u64, resources: &mut NodeResources) {
    let (min_share_bytes, usable_bytes) = (memory_bytes / 8, memory_bytes.saturating_sub(OVERHEAD_BYTES));
    resources.buffer_memory_bytes = resources.buffer_memory_bytes.min(min_share_bytes.max(usable_bytes / 2));
    let max_sum_bytes = min_share_bytes.max(usable_bytes.saturating_sub(resources.buffer_memory_bytes) / 4 * 3);
    resources.sum_memory_bytes = Some(resources.sum_memory_bytes.unwrap_or(u64::MAX).min(max_sum_bytes));
}

#[cfg(test)]
mod tests {
    use moefed_protocol::NodeId;
    use moefed_test_cluster::{build_node_config, list_node_specs};

    use super::*;

    #[test]
    fn buffers_and_sums_leave_memory_for_the_overhead() {
        let get_shares_mib = |memory_mib: u64, buffer_mib: u64| {
            let mut resources = NodeResources { buffer_memory_bytes: buffer_mib << 20, ..NodeResources::default() };
            divide_memory(memory_mib << 20, &mut resources);
            (resources.buffer_memory_bytes >> 20, resources.sum_memory_bytes.unwrap() >> 20)
        };
        let shares_mib = [256, 1024, 2048, 16_384].map(|memory_mib| get_shares_mib(memory_mib, 288));
        assert_eq!(shares_mib, [(32, 32), (128, 128), (288, 456), (288, 11_208)]);
        assert_eq!(get_shares_mib(4096, 8192), (1472, 1104));
    }

    #[test]
    fn configured_value_only_lowers_the_limit_and_nodes_on_one_host_share_it() {
        let get_limit = |configured_bytes, nodes| {
            let mut config = build_node_config(NodeId(0), nodes);
            config.resources.sum_memory_bytes = configured_bytes;
            apply_memory_budget(&mut config).unwrap();
            config.resources.sum_memory_bytes.unwrap()
        };
        let mut nodes = list_node_specs(3, 0);
        let default_bytes = get_limit(None, nodes.clone());
        assert!((1..read_memory_limit().unwrap()).contains(&default_bytes));
        assert_eq!(get_limit(Some(u64::MAX), nodes.clone()), default_bytes);
        assert_eq!(get_limit(Some(1000), nodes.clone()), 1000);
        nodes.iter_mut().for_each(|spec| spec.peer_address = format!("127.0.0.1:{}", spec.id));
        assert!(get_limit(None, nodes) <= default_bytes / 3);
    }
}
