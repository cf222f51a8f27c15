//! Derives the memory for running sums from that of the node's cgroup or machine.

use moefed_protocol::NodeSpec;
use moefed_protocol::config::NodeConfig;
use sysinfo::{MemoryRefreshKind, ProcessRefreshKind, ProcessesToUpdate, RefreshKind, System, get_current_pid};

use crate::NodeError;

/// The ledger, connections and the temporary sums of a publication.
const OVERHEAD_BYTES: u64 = 512 << 20;

/// Lowers `sum_memory_bytes` to what fits. A configured value is lowered too, because release 0.1.0 wrote its default
/// into every node's file.
pub(crate) fn limit_sum_memory(config: &mut NodeConfig) -> Result<(), NodeError> {
    let memory_bytes = read_memory_limit().map_err(|cause| NodeError::Io {
        action: "read the memory limit".into(),
        source: std::io::Error::other(cause.to_string()),
    })?;
    let own_spec = config.nodes.iter().find(|spec| spec.id == config.node_id);
    let local_node_count = config.nodes.iter().filter(|spec| get_host(spec) == own_spec.and_then(get_host)).count();
    let resources = &mut config.resources;
    let limit_bytes = compute_sum_limit(memory_bytes / local_node_count.max(1) as u64, resources.buffer_memory_bytes);
    let sum_memory_bytes = resources.sum_memory_bytes.unwrap_or(limit_bytes).min(limit_bytes);
    let configured_bytes = resources.sum_memory_bytes.replace(sum_memory_bytes);
    tracing::info!(sum_memory_bytes, configured_bytes, memory_bytes, local_node_count, "limiting the running sums");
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

/// A quarter of the remaining memory is left to the operating system and to the overhead of a large federation.
fn compute_sum_limit(memory_bytes: u64, buffer_memory_bytes: u64) -> u64 {
    let remaining_bytes = memory_bytes.saturating_sub(buffer_memory_bytes).saturating_sub(OVERHEAD_BYTES);
    (remaining_bytes / 4 * 3).max(memory_bytes / 8)
}

#[cfg(test)]
mod tests {
    use moefed_protocol::NodeId;
    use moefed_test_cluster::{build_node_config, list_node_specs};

    use super::*;

    #[test]
    fn sums_leave_room_for_the_buffers_and_the_overhead() {
        let limits_mib = [512, 1024, 4096, 16_384].map(|size_mib| compute_sum_limit(size_mib << 20, 288 << 20) >> 20);
        assert_eq!(limits_mib, [64, 168, 2472, 11_688]);
    }

    #[test]
    fn configured_value_only_lowers_the_limit_and_nodes_on_one_host_share_it() {
        let get_limit = |configured_bytes, nodes| {
            let mut config = build_node_config(NodeId(0), nodes);
            config.resources.sum_memory_bytes = configured_bytes;
            limit_sum_memory(&mut config).unwrap();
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
