//! Seeded mutations of valid requests. A panic in any node fails the simulation, and rounds must go on afterwards.
//!
//! `MOEFED_FUZZ_FACTOR` multiplies the number of seeds.

use std::time::Duration;

use moefed_platform::simulation::{Simulation, run_simulation};
use moefed_protocol::admin::{AccountSpec, AccountState, ActionRequest, AdminAction, Genesis, Role};
use moefed_protocol::backup::Restore;
use moefed_protocol::{Encoding, Hash, Version};
use moefed_test_cluster::{CLUSTER_ID, ClusterOptions, SITE_COUNT, TestCluster, create_source};
use serde_json::{Value, json};

use crate::access::{fill_parameters, list_endpoints};
use crate::requests::RawSubmission;

const ITERATION_COUNT: usize = 1500;

fn run_seeds(fuzz: impl AsyncFn(&TestCluster) -> usize) {
    for seed in moefed_fuzzing::list_seeds(2) {
        run_simulation(seed, async |simulation| {
            let cluster =
                TestCluster::start_empty(simulation, ClusterOptions { node_count: 3, ..Default::default() }).await;
            cluster.admin.create_cluster(cluster.create_spec(), create_source(0)).await.unwrap();
            let success_count = fuzz(&cluster).await;
            assert!((1..ITERATION_COUNT).contains(&success_count), "seed {seed}: {success_count} requests succeeded");
            cluster.run_round().await;
        });
    }
}

fn choose_value(simulation: &Simulation) -> Value {
    let values = json!([
        0,
        1,
        2,
        -1,
        7,
        65_536,
        u32::MAX,
        1u64 << 32,
        u64::MAX,
        1e-50,
        1e39,
        null,
        true,
        [],
        {},
        "",
        "latest",
        "0s",
        "999999999999y",
        "../x",
        "\u{0}\u{e9}",
        "node-1",
        "receipts-0",
        Hash::default(),
        "x".repeat(300)
    ]);
    values[simulation.choose_index(values.as_array().unwrap().len())].clone()
}

/// Replaces, removes or duplicates one node of the tree.
fn mutate_value(simulation: &Simulation, value: &mut Value) {
    let choice = simulation.choose_index(12);
    match value {
        Value::Array(items) if !items.is_empty() && choice > 0 => {
            let index = simulation.choose_index(items.len());
            match choice {
                1 => drop(items.remove(index)),
                2 => items.push(items[index].clone()),
                _ => mutate_value(simulation, &mut items[index]),
            }
        }
        Value::Object(fields) if !fields.is_empty() && choice > 0 => {
            let key = fields.keys().nth(simulation.choose_index(fields.len())).unwrap().clone();
            let mut field = fields.remove(&key).unwrap();
            mutate_value(simulation, &mut field);
            fields.insert(if choice == 1 { choose_value(simulation).to_string() } else { key }, field);
        }
        _ => *value = choose_value(simulation),
    }
}

fn mutate_bytes(simulation: &Simulation, bytes: &mut Vec<u8>) {
    // Half of the mutations hit the first bytes, where headers are.
    let index = simulation.choose_index(if simulation.choose_bool(0.5) { bytes.len().min(24) } else { bytes.len() });
    match simulation.choose_index(3) {
        0 => bytes.truncate(index + 1),
        1 => bytes.insert(index, simulation.generate_random_u64() as u8),
        _ => bytes[index] ^= 1 << simulation.choose_index(8),
    }
}

fn mutate_json(simulation: &Simulation, mut value: Value) -> Vec<u8> {
    mutate_value(simulation, &mut value);
    let mut bytes = value.to_string().into_bytes();
    if simulation.choose_bool(0.2) {
        mutate_bytes(simulation, &mut bytes);
    }
    bytes
}

#[test]
fn mutated_manifests_and_chunks_are_refused_or_stay_pending() {
    run_seeds(async |cluster| {
        let (simulation, mut success_count) = (&cluster.simulation, 0);
        for iteration in 0..ITERATION_COUNT {
            let node = cluster.get_node(iteration as u32 % 3);
            let mut submission = RawSubmission::new(cluster, 2 + iteration / 2 % (SITE_COUNT - 2), 0, &[1, 6]);
            let reply = if iteration % 2 == 0 {
                let body = mutate_json(simulation, json!(submission.manifest));
                node.call(&submission.manifest.site, "POST /v1/submissions", body).await
            } else {
                let encoding: Encoding =
                    ["raw", "lossless", "bf16", "int8", "quantized"][simulation.choose_index(5)].parse().unwrap();
                let deltas = moefed_test_cluster::create_values(1, Default::default(), 256);
                let mut chunk = moefed_codec::encode_delta(&deltas, Some(&deltas), encoding);
                mutate_bytes(simulation, &mut chunk);
                submission.set_chunk(1, chunk.into());
                let _ = submission.begin(&node).await;
                submission.upload_chunk(&node, 1).await
            };
            success_count += usize::from(reply.is_ok());
        }
        success_count
    });
}

#[test]
fn mutated_operator_requests_are_refused_or_applied() {
    run_seeds(async |cluster| {
        let (simulation, node, spec) = (&cluster.simulation, cluster.get_node(0), cluster.create_spec());
        let genesis = Genesis {
            timeline: None,
            previous_study: None,
            cluster_id: CLUSTER_ID.into(),
            stripe_hashes: cluster.admin.get_stripe_hashes(Version(0)).await.unwrap(),
            layout: spec.layout,
            nodes: spec.nodes.clone(),
            accounts: spec.accounts[SITE_COUNT - 1..].to_vec(),
            settings: spec.settings.clone(),
        };
        let backup = node.call_json("operator", "GET /v1/backup", ()).await.unwrap();
        let restore = Restore {
            timeline: None,
            known_version: Version(0),
            reverted_to: Some(Version(0)),
            later_actions: cluster.admin.list_actions().await.unwrap(),
            former_nodes: Vec::new(),
            damaged_records: Default::default(),
            backup,
            nodes: spec.nodes,
            version: Version(9),
            operator_token_hash: Hash::compute(b"operator"),
        };
        let token_hash = Hash::compute(b"new");
        let actions = [
            AdminAction::CloseRound { round: Version(1) },
            AdminAction::UpdateSettings { settings: spec.settings.clone() },
            AdminAction::PinVersion { version: Version(0) },
            AdminAction::RevertModel { version: Version(0) },
            AdminAction::AddAccounts {
                accounts: vec![AccountSpec { name: "new".into(), role: Role::Site, token_hash }],
            },
            AdminAction::SetAccountState { name: "site-9".into(), state: AccountState::Revoked },
            AdminAction::RotateToken { name: "site-9".into(), token_hash },
            AdminAction::AddNode { node: cluster.options.create_node_spec(1) },
            AdminAction::RemoveNode { name: "node-2".into() },
        ];
        let mut requests = vec![("POST /v1/cluster", json!(genesis)); 3];
        requests.extend(vec![("POST /v1/cluster/restore", json!(restore)); 3]);
        requests.extend(actions.map(|action| {
            ("POST /v1/actions", json!(ActionRequest { request_id: 1, expected_settings: None, action }))
        }));
        let mut success_count = 0;
        for _ in 0..ITERATION_COUNT {
            let (endpoint, body) = requests[simulation.choose_index(requests.len())].clone();
            success_count += usize::from(node.call("operator", endpoint, mutate_json(simulation, body)).await.is_ok());
        }
        cluster.execute_action(AdminAction::UpdateSettings { settings: spec.settings }).await;
        success_count
    });
}

#[test]
fn arbitrary_paths_and_queries_get_an_answer() {
    const NAMES: [&str; 12] = [
        "base_version",
        "min_version",
        "experts",
        "held",
        "format",
        "precision",
        "held_precision",
        "from_version",
        "to_version",
        "first_index",
        "response_bytes",
        "other",
    ];
    run_seeds(async |cluster| {
        let (simulation, endpoints, mut success_count) = (&cluster.simulation, list_endpoints(), 0);
        let choose_text = || {
            let value = choose_value(simulation);
            let text = value.as_str().map_or_else(|| value.to_string(), str::to_owned);
            text.bytes().map(|byte| format!("%{byte:02x}")).collect::<String>()
        };
        for _ in 0..ITERATION_COUNT {
            let (pattern, tag) = &endpoints[simulation.choose_index(endpoints.len())];
            let name = NAMES[simulation.choose_index(NAMES.len())];
            let endpoint = format!("{}?{name}={}", fill_parameters(pattern, choose_text), choose_text());
            let token = match &**tag {
                "site" | "any role" => "site-9",
                "auditor" => "auditor",
                _ => "operator",
            };
            success_count += usize::from(cluster.get_node(1).call(token, &endpoint, ()).await.is_ok());
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        success_count
    });
}
