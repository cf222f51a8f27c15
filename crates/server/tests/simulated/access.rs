//! Every endpoint with every role, and the description that states those roles.

use std::path::Path;
use std::time::Duration;

use axum::body::Body;
use moefed_protocol::admin::{AccountState, ActionRequest, AdminAction};
use moefed_protocol::status::ClusterStatus;
use moefed_protocol::{ErrorCode, Hash};
use moefed_test_cluster::{ClusterOptions, format_host, run_with_cluster};
use tokio::time::sleep;

use crate::requests::{RawSubmission, assert_error};

/// Each endpoint, as a method and a path pattern, with the tag that names its roles.
pub fn list_endpoints() -> Vec<(String, String)> {
    let mut endpoints = Vec::new();
    for (path, item) in moefed_server::build_openapi().paths.paths {
        for (method, operation) in [("GET", item.get), ("POST", item.post), ("PUT", item.put), ("DELETE", item.delete)]
        {
            endpoints.extend(operation.map(|operation| (format!("{method} {path}"), operation.tags.unwrap().concat())));
        }
    }
    endpoints
}

/// Replaces each parameter of a path pattern with a value from `choose_value`.
pub fn fill_parameters(pattern: &str, mut choose_value: impl FnMut() -> String) -> String {
    let segments =
        pattern.split('/').map(|segment| if segment.starts_with('{') { choose_value() } else { segment.into() });
    Vec::from_iter(segments).join("/")
}

#[test]
fn every_endpoint_admits_exactly_the_roles_that_its_description_names() {
    run_with_cluster(ClusterOptions::default(), async |cluster| {
        for (name, state) in [("site-1", AccountState::Suspended), ("site-2", AccountState::Revoked)] {
            cluster.execute_action(AdminAction::SetAccountState { name: name.into(), state }).await;
        }
        cluster
            .execute_action(AdminAction::RotateToken { name: "site-3".into(), token_hash: Hash::compute(b"new") })
            .await;
        cluster.wait_until_ready().await;
        for (pattern, tag) in list_endpoints() {
            let admitted_tokens: &[&str] = match &*tag {
                "public" => &["", "unknown", "site-0", "site-1", "site-2", "site-3", "new", "operator", "auditor"],
                "any role" => &["site-0", "new", "operator", "auditor"],
                "site" => &["site-0", "new"],
                "operator" => &["operator"],
                "auditor" => &["auditor"],
                "invited site" => &[],
                "operator or auditor" => &["operator", "auditor"],
                _ => panic!("{pattern} has the unknown tag {tag:?}"),
            };
            for token in ["", "unknown", "site-0", "site-1", "site-2", "site-3", "new", "operator", "auditor"] {
                let expected_denial = match token {
                    _ if admitted_tokens.contains(&token) => None,
                    _ if tag == "invited site" => Some(ErrorCode::Unauthenticated),
                    "" | "unknown" | "site-2" | "site-3" => Some(ErrorCode::Unauthenticated),
                    _ => Some(ErrorCode::Forbidden),
                };
                let reply = cluster.get_node(1).call(token, &fill_parameters(&pattern, || "0".into()), ()).await;
                let denial = reply.err().map(|error| error.code);
                let denial = denial.filter(|code| matches!(code, ErrorCode::Unauthenticated | ErrorCode::Forbidden));
                assert_eq!(denial, expected_denial, "{pattern} with token {token:?}");
            }
        }
    });
}

#[test]
fn sites_reach_no_endpoint_that_shows_deltas_or_counts_of_others() {
    let endpoints = list_endpoints().into_iter().filter(|(_, tag)| ["any role", "site"].contains(&&**tag));
    assert_eq!(
        Vec::from_iter(endpoints.map(|(pattern, _)| pattern)),
        [
            "GET /v1/cluster",
            "PUT /v1/early-chunks/{nonce}/{stripe}",
            "GET /v1/evaluations",
            "POST /v1/evaluations",
            "PUT /v1/fit",
            "POST /v1/link-test",
            "GET /v1/liveness",
            "GET /v1/model",
            "GET /v1/package",
            "GET /v1/package/blocks/{hash}",
            "PUT /v1/privacy",
            "GET /v1/receipts",
            "GET /v1/round",
            "PUT /v1/site-state",
            "GET /v1/studies",
            "POST /v1/submissions",
            "GET /v1/submissions/{id}",
            "PUT /v1/submissions/{id}/chunks/{stripe}",
            "POST /v1/submissions/{id}/commit",
            "GET /v1/versions/{version}",
            "POST /v1/versions/{version}/hold",
            "GET /v1/weights/{stripe}/{hash}",
        ]
    );
}

#[test]
fn submission_of_another_site_is_unknown_while_pending_acknowledged_and_archived() {
    run_with_cluster(ClusterOptions::default(), async |cluster| {
        let (node, submission) = (cluster.get_node(2), RawSubmission::new(&cluster, 5, 0, &[1]));
        let assert_unknown = async || {
            let upload = (submission.format_upload_endpoint(0), submission.chunks[0].clone());
            let others = [submission.format_commit_endpoint(), submission.format_lookup_endpoint()];
            for (endpoint, body) in others.map(|endpoint| (endpoint, Default::default())).into_iter().chain([upload]) {
                assert_error(node.call("site-6", &endpoint, body).await, ErrorCode::NotFound, "site-6 has no");
            }
        };
        let manifest = serde_json::to_vec(&submission.manifest).unwrap();
        assert_error(node.call("site-6", "POST /v1/submissions", manifest).await, ErrorCode::Forbidden, "site-5");
        submission.begin(&node).await.unwrap();
        assert_unknown().await;
        let receipt = submission.submit(&node).await.unwrap();
        assert_unknown().await;
        cluster.close_and_verify_round(&[receipt]).await;
        cluster.run_round().await;
        assert_unknown().await;
    });
}

#[test]
fn token_revoked_while_a_node_was_down_is_refused_by_it_at_once() {
    run_with_cluster(ClusterOptions::default(), async |cluster| {
        cluster.get_node(3).process.crash();
        cluster
            .execute_action(AdminAction::SetAccountState { name: "site-0".into(), state: AccountState::Revoked })
            .await;
        cluster.start_node(3).await;
        let error = cluster.get_node(3).call("site-0", "GET /v1/model", ()).await.unwrap_err();
        assert!(error.code == ErrorCode::Unavailable || error.message.contains("revoked"), "{error:?}");
    });
}

#[test]
fn isolated_node_stops_serving_a_revoked_site() {
    run_with_cluster(ClusterOptions::default(), async |cluster| {
        let isolated = (cluster.find_leader().await + 1) % 5;
        (0..5).for_each(|index| cluster.network.partition_hosts(&format_host(isolated), &format_host(index)));
        cluster
            .execute_action(AdminAction::SetAccountState { name: "site-0".into(), state: AccountState::Revoked })
            .await;
        sleep(Duration::from_secs(10)).await;
        let node = cluster.get_node(isolated);
        assert_error(node.call("site-0", "GET /v1/model", ()).await, ErrorCode::Unavailable, "no leader");
        cluster.network.heal_partitions();
        cluster.wait_until_ready().await;
        node.call("site-1", "GET /v1/model", ()).await.unwrap();
    });
}

#[test]
fn request_that_outlasts_the_rotation_of_its_token_is_refused() {
    run_with_cluster(ClusterOptions::default(), async |cluster| {
        let (node, pending) = (cluster.get_node(1), RawSubmission::new(&cluster, 0, 0, &[1]));
        pending.begin(&node).await.unwrap();
        let pause = ActionRequest { request_id: 1, expected_settings: None, action: AdminAction::PauseRounds };
        let manifest = RawSubmission::new(&cluster, 0, 0, &[1]).manifest;
        let requests = [
            ("operator", "POST /v1/actions".into(), serde_json::to_vec(&pause).unwrap()),
            ("site-0", "POST /v1/submissions".into(), serde_json::to_vec(&manifest).unwrap()),
            ("site-0", pending.format_upload_endpoint(0), pending.chunks[0].to_vec()),
            ("site-0", "GET /v1/round?min_version=1&wait_ms=10000".into(), Vec::new()),
        ];
        let send_slowly = async |(token, endpoint, body): (&str, String, Vec<u8>)| {
            let frame = async move {
                sleep(Duration::from_secs(10)).await;
                std::io::Result::Ok(body)
            };
            let reply = node.call(token, &endpoint, Body::from_stream(futures::stream::once(frame))).await;
            assert_error(reply, ErrorCode::Unauthenticated, "rotated");
        };
        let rotate_tokens = async {
            sleep(Duration::from_secs(1)).await;
            for name in ["site-0", "operator"] {
                let token_hash = Hash::compute(format!("new-{name}").as_bytes());
                cluster.execute_action(AdminAction::RotateToken { name: name.into(), token_hash }).await;
            }
        };
        tokio::join!(biased; futures::future::join_all(requests.map(send_slowly)), rotate_tokens);
        let status: ClusterStatus = node.call_json("new-operator", "GET /v1/status", ()).await.unwrap();
        assert_eq!((status.is_paused, status.pending_count), (false, 1));
    });
}

#[test]
fn bootstrap_token_stops_working_once_it_is_rotated() {
    run_with_cluster(ClusterOptions::default(), async |cluster| {
        cluster
            .execute_action(AdminAction::RotateToken { name: "operator".into(), token_hash: Hash::compute(b"new") })
            .await;
        cluster.get_node(0).call("new", "GET /v1/status", ()).await.unwrap();
        for endpoint in ["GET /v1/status", "POST /v1/cluster", "POST /v1/consensus/resume"] {
            assert_error(
                cluster.get_node(0).call("operator", endpoint, ()).await,
                ErrorCode::Unauthenticated,
                "rotated",
            );
        }
    });
}

#[test]
fn openapi_description_gives_every_map_string_keys() {
    let description = moefed_server::build_openapi().to_json().unwrap();
    let key_schemas = Vec::from_iter(description.split("\"propertyNames\":").skip(1));
    assert!(!key_schemas.is_empty());
    for schema in key_schemas {
        assert!(schema.starts_with("{\"type\":\"string\""), "{schema:.100}");
    }
}

#[test]
fn checked_in_openapi_description_is_current() {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../docs/openapi.json");
    let description = moefed_server::build_openapi().to_pretty_json().unwrap() + "\n";
    for reference in description.split("\"#/components/schemas/").skip(1) {
        let name = reference.split('"').next().unwrap();
        assert!(description.contains(&format!("\n      \"{name}\": {{")), "schema {name} is not defined");
    }
    if std::env::var_os("MOEFED_UPDATE_OPENAPI").is_some() {
        std::fs::write(&path, &description).unwrap();
    }
    let is_current = std::fs::read_to_string(path).unwrap() == description;
    assert!(is_current, "run: MOEFED_UPDATE_OPENAPI=1 cargo test -p moefed-server openapi");
}
