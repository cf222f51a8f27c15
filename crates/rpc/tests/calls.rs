//! Calls on the simulated network, and their compatibility with the messages of release 0.1.0.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use bytes::Bytes;
use moefed_platform::Lane;
use moefed_platform::simulation::{SimulatedNetwork, get_current_process, run_simulation};
use moefed_protocol::{ApiError, ErrorCode, NodeId};
use moefed_record::{decode_message, encode_message};
use moefed_rpc::{CallError, Method, Payload, Recipient, Rpc};
use serde_json::{Value, json};

const PLAIN: Method<u32, u32> = Method::new("plain", Lane::Control);
const ENVELOPED: Method<u32, u32> = Method::with_envelope_and_result("enveloped", Lane::Consensus);
const ECHO: Method<Payload, Bytes> = Method::for_payload("echo/");
const TIMEOUT: Duration = Duration::from_secs(1);
const SERVER: Recipient = Recipient { address: "server:1", node_id: Some(NodeId(1)) };

/// Calls `test` with the network, node 0 and node 1, whose methods add to a sum and return its previous value.
fn run_with_nodes(test: impl AsyncFnOnce(SimulatedNetwork, Arc<Rpc>, Arc<Rpc>)) {
    run_simulation(1, async |simulation| {
        let (network, sum) = (simulation.create_network(), Arc::new(AtomicU32::new(0)));
        let client = Rpc::new("test", NodeId(0), "client:1", network.create_transport("client"));
        let server = Rpc::new("test", NodeId(1), SERVER.address, network.create_transport("server"));
        for method in [PLAIN, ENVELOPED] {
            server.register_handler(method, &sum, async |sum, value, _| match value {
                0 => Err(ApiError::invalid_input("value is 0")),
                _ => Ok(sum.fetch_add(value, Ordering::Relaxed)),
            });
        }
        server.register_handler(ECHO, &sum, async |_, payload, _| {
            Ok([payload.path_suffix.as_bytes(), &payload.body].concat().into())
        });
        let rpc = server.clone();
        network.serve(SERVER.address, &simulation.start_process("server"), move |request| {
            let rpc = rpc.clone();
            async move { rpc.serve_request(request).await }
        });
        test(network, client, server).await;
    });
}

#[test]
fn node_at_a_reused_address_executes_no_request() {
    run_with_nodes(async |_, client, _| {
        let former = Recipient { node_id: Some(NodeId(7)), ..SERVER };
        let payload = Payload { path_suffix: "a/b".into(), body: "c".into() };
        for error in [
            client.call_node(former, &PLAIN, &5, TIMEOUT).await.unwrap_err(),
            client.call_node(former, &ENVELOPED, &5, TIMEOUT).await.unwrap_err(),
            client.call_node(former, &ECHO, &payload, TIMEOUT).await.unwrap_err(),
        ] {
            assert!(error.to_string().contains("for node 7"), "{error}");
            assert!(matches!(error, CallError::Refused(error) if error.code.is_retryable()));
        }
        assert_eq!(client.call_node(SERVER, &PLAIN, &5, TIMEOUT).await.unwrap(), 0);
        assert_eq!(client.call_node(SERVER, &ENVELOPED, &5, TIMEOUT).await.unwrap(), 5);
        assert_eq!(client.call_node(SERVER, &ECHO, &payload, TIMEOUT).await.unwrap(), "a/bc");
    });
}

#[test]
fn refusal_keeps_its_code_and_a_partition_stops_only_remote_calls() {
    run_with_nodes(async |network, client, server| {
        let result = client.call_node(SERVER, &PLAIN, &0, TIMEOUT).await;
        assert!(matches!(result, Err(CallError::Refused(error)) if error.code == ErrorCode::InvalidInput));
        network.partition_hosts("client", "server");
        network.partition_hosts("server", "server");
        assert!(matches!(client.call_node(SERVER, &PLAIN, &1, TIMEOUT).await, Err(CallError::Timeout(TIMEOUT))));
        assert_eq!(server.call_node(SERVER, &PLAIN, &1, TIMEOUT).await.unwrap(), 0);
    });
}

#[test]
fn request_of_release_0_1_0_is_checked_by_its_envelope() {
    run_with_nodes(async |_, _, server| {
        for (envelope, expected) in [
            (json!({"cluster_id": "test", "sender_address": "a:1", "recipient_id": 7, "request": 5}), None),
            (json!({"cluster_id": "other", "sender_address": "a:1", "recipient_id": null, "request": 5}), None),
            (json!({"recipient": 7, "request": 5}), None),
            (json!({"cluster_id": "test", "sender_address": "a:1", "recipient_id": 1, "request": 5}), Some(0)),
            (json!({"recipient": 1, "request": 5}), Some(5)),
        ] {
            let request = http::Request::post("/peer/enveloped").body(encode_message(&envelope).into()).unwrap();
            let response = server.serve_request(request).await;
            let body = response.status().is_success().then(|| decode_message::<Value>(response.body()).unwrap());
            assert_eq!(body, expected.map(|sum| json!({"Ok": sum})), "{envelope}");
        }
    });
}

#[test]
fn release_0_1_0_reads_the_envelope_and_refuses_in_the_body() {
    run_with_nodes(async |network, client, _| {
        network.serve(SERVER.address, &get_current_process().unwrap(), async |request| {
            let expected = json!({
                "cluster_id": "test", "sender_address": "client:1", "recipient_id": 1, "recipient": 1, "request": 5
            });
            assert_eq!(decode_message::<Value>(request.body()).unwrap(), expected);
            http::Response::new(encode_message(&json!({"Err": "node 1 is recovering"})).into())
        });
        let error = client.call_node(SERVER, &ENVELOPED, &5, TIMEOUT).await.unwrap_err();
        assert_eq!(error.to_string(), "node 1 is recovering");
    });
}
