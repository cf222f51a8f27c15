//! Bad input that the client library would never send. It gets an error that names its cause, and is never merged.

use axum::body::Body;
use bytes::Bytes;
use moefed_platform::simulation::run_simulation;
use moefed_protocol::admin::{AdminAction, Genesis};
use moefed_protocol::api::{LOG_INDEX_HEADER, SubmissionState};
use moefed_protocol::limits::MAX_REQUEST_BYTES;
use moefed_protocol::{ErrorCode, ExpertIndex, Hash, Manifest, Settings, StripeIndex};
use moefed_test_cluster::{CLUSTER_ID, ClusterOptions, TestCluster, build_request, run_with_cluster};
use serde_json::json;

use crate::requests::{RawSubmission, assert_error, unwrap_receipt};

fn create_streamed_body(frames: Vec<Result<Bytes, std::io::Error>>) -> Body {
    Body::from_stream(futures::stream::iter(frames))
}

#[test]
fn invalid_manifest_is_refused_at_its_begin() {
    type Corruption = fn(&mut Manifest);
    let cases: [(Corruption, &str); 7] = [
        (|manifest| manifest.tokens.0.clear(), "name no expert"),
        (|manifest| manifest.tokens.0.values_mut().for_each(|count| *count = 0), "token count of expert 1 is 0"),
        (|manifest| manifest.tokens.0.extend([(ExpertIndex(99), 1)]), "unknown expert 99"),
        (|manifest| manifest.chunks.truncate(2), "lists 2 chunks"),
        (|manifest| manifest.chunks[2].stripe = StripeIndex(u32::MAX), "of expert 2 is expected"),
        (|manifest| manifest.chunks[1].length = u32::MAX, "has 4294967295 bytes"),
        (|manifest| manifest.cluster_id = "other".into(), "cluster \"other\""),
    ];
    run_with_cluster(ClusterOptions::default(), async |cluster| {
        for (corrupt, expected_text) in cases {
            let mut submission = RawSubmission::new(&cluster, 0, 0, &[1, 2]);
            corrupt(&mut submission.manifest);
            assert_error(submission.begin(&cluster.get_node(0)).await, ErrorCode::InvalidInput, expected_text);
        }
        assert_eq!(cluster.admin.get_status().await.unwrap().pending_count, 0);
        cluster.run_round().await;
    });
}

#[test]
fn one_invalid_delta_in_the_last_chunk_keeps_the_whole_submission_out_of_the_round() {
    run_with_cluster(ClusterOptions::default(), async |cluster| {
        let settings = Settings { max_abs_delta: 0.5, ..cluster.options.settings.clone() };
        cluster.execute_action(AdminAction::UpdateSettings { settings }).await;
        for (site_index, value) in [f32::NAN, f32::NEG_INFINITY, 1024.0, -0.5].into_iter().enumerate() {
            let (node, mut submission) =
                (cluster.get_node(site_index as u32), RawSubmission::new(&cluster, site_index, 0, &[0, 7]));
            let mut deltas = vec![0.0; 256];
            deltas[255] = value;
            submission.set_deltas(2, &deltas);
            assert_error(
                submission.submit(&node).await,
                ErrorCode::InvalidInput,
                "element 255 of tensor experts.7.weight",
            );
            let missing_stripes = vec![submission.manifest.chunks[2].stripe];
            assert_eq!(submission.commit(&node).await, Ok(SubmissionState::Pending { missing_stripes }));
        }
        cluster.run_round().await;
    });
}

#[test]
fn chunk_with_a_wrong_hash_length_shape_or_stripe_is_refused_and_can_be_sent_again() {
    run_with_cluster(ClusterOptions::default(), async |cluster| {
        let (node, submission) = (cluster.get_node(0), RawSubmission::new(&cluster, 0, 0, &[3]));
        submission.begin(&node).await.unwrap();
        let (endpoint, chunk) = (submission.format_upload_endpoint(1), submission.chunks[1].clone());
        let interruption = Err(std::io::ErrorKind::ConnectionReset.into());
        let cases = [
            (submission.chunks[0].clone().into(), ErrorCode::InvalidInput, "hash"),
            (chunk.slice(..100).into(), ErrorCode::InvalidInput, "has 100 bytes"),
            ([&chunk[..], &[0]].concat().into(), ErrorCode::TooLarge, "exceeds"),
            (create_streamed_body(vec![Ok(chunk.clone()), Ok(chunk.clone())]), ErrorCode::TooLarge, "exceeds"),
            (create_streamed_body(vec![Ok(chunk.slice(..9)), interruption]), ErrorCode::Unavailable, "after 9 bytes"),
        ];
        for (body, code, expected_text) in cases {
            assert_error(node.call("site-0", &endpoint, body).await, code, expected_text);
        }
        let other_stripe = format!("PUT /v1/submissions/{}/chunks/1", submission.manifest.compute_id());
        assert_error(node.call("site-0", &other_stripe, chunk).await, ErrorCode::InvalidInput, "no chunk for stripe 1");
        let mut wrong_shape = RawSubmission::new(&cluster, 1, 0, &[3]);
        wrong_shape.set_deltas(1, &[0.0; 9]);
        assert_error(wrong_shape.submit(&node).await, ErrorCode::InvalidInput, "stripe 4");
        cluster.close_and_verify_round(&[submission.submit(&node).await.unwrap()]).await;
    });
}

#[test]
fn malformed_request_gets_a_json_error_of_bounded_length() {
    run_with_cluster(ClusterOptions::default(), async |cluster| {
        let (node, hash) = (cluster.get_node(0), Hash::default());
        let long_string = format!("{{\"base_version\": \"{}\"}}", "x".repeat(100_000));
        let cases = [
            ("POST /v1/submissions".into(), "{\"site\": ".into(), ErrorCode::InvalidInput, "EOF"),
            ("POST /v1/submissions".into(), long_string, ErrorCode::InvalidInput, "invalid type"),
            (
                "POST /v1/submissions".into(),
                format!("{{\"x\": {}", "[".repeat(1 << 20)),
                ErrorCode::InvalidInput,
                "JSON",
            ),
            ("POST /v1/submissions".into(), " ".repeat(MAX_REQUEST_BYTES + 1), ErrorCode::TooLarge, "4194304 bytes"),
            ("GET /v1/submissions/abc?base_version=0".into(), String::new(), ErrorCode::InvalidInput, "hex"),
            (format!("GET /v1/submissions/{hash}"), String::new(), ErrorCode::InvalidInput, "base_version"),
            ("GET /v1/versions/newest".into(), String::new(), ErrorCode::InvalidInput, "\"newest\""),
            ("GET /v1/versions/7".into(), String::new(), ErrorCode::NotFound, "version 7 is not published"),
            ("GET /v1/versions/0?experts=1,8".into(), String::new(), ErrorCode::InvalidInput, "unknown expert 8"),
            ("GET /v1/round?wait_ms=-1".into(), String::new(), ErrorCode::InvalidInput, "wait_ms"),
            (format!("GET /v1/weights/9/{hash}"), String::new(), ErrorCode::NotFound, "no stripe 9"),
            (
                format!("GET /v1/weights/0/{hash}?further_stripes=9.{hash}"),
                String::new(),
                ErrorCode::NotFound,
                "no stripe 9",
            ),
            (
                format!("GET /v1/weights/0/{hash}?further_stripes=1"),
                String::new(),
                ErrorCode::InvalidInput,
                "STRIPE.HASH",
            ),
            (
                format!("GET /v1/weights/0/{hash}?further_stripes={}", format!("1.{hash},").repeat(16)),
                String::new(),
                ErrorCode::InvalidInput,
                "fewer than 16",
            ),
            ("DELETE /v1/round".into(), String::new(), ErrorCode::NotFound, "DELETE /v1/round"),
            ("POST /peer/node/request".into(), String::new(), ErrorCode::NotFound, "no endpoint"),
        ];
        for (endpoint, body, code, expected_text) in cases {
            let reply = node.call("site-0", &endpoint, body).await;
            assert!(reply.as_ref().is_err_and(|error| error.message.len() < 500), "{endpoint}: {reply:?}");
            assert_error(reply, code, expected_text);
        }
    });
}

#[test]
fn json_with_a_byte_order_mark_and_a_log_index_from_another_log_are_accepted() {
    run_with_cluster(ClusterOptions::default(), async |cluster| {
        let manifest = serde_json::to_string_pretty(&RawSubmission::new(&cluster, 0, 0, &[3]).manifest).unwrap();
        let body = format!("\u{feff}{}\r\n", manifest.replace('\n', "\r\n"));
        let mut request = build_request("site-0", "POST /v1/submissions", body.into());
        request.headers_mut().insert(LOG_INDEX_HEADER, u64::MAX.into());
        assert_eq!(cluster.get_node(0).send_request(request).await.status(), 200);
    });
}

#[test]
fn cluster_opens_only_with_a_valid_genesis_and_all_its_weights() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start_empty(simulation, ClusterOptions::default()).await;
        let (node, spec, weights) = (cluster.get_node(0), cluster.create_spec(), vec![0; 1024]);
        let hash = Hash::compute(&weights);
        let genesis = Genesis {
            timeline: None,
            previous_study: None,
            cluster_id: CLUSTER_ID.into(),
            stripe_hashes: vec![hash; spec.layout.get_stripe_count()],
            layout: spec.layout,
            nodes: spec.nodes,
            accounts: spec.accounts,
            settings: spec.settings,
        };
        let create = async |genesis: Genesis| {
            node.call("operator", "POST /v1/cluster", serde_json::to_vec(&genesis).unwrap()).await
        };
        cluster.wait_for_problem("create the cluster").await;
        assert_eq!(node.call("site-0", "GET /v1/round", ()).await.unwrap_err().code, ErrorCode::Unavailable);
        assert_error(
            create(Genesis { cluster_id: "other".into(), ..genesis.clone() }).await,
            ErrorCode::InvalidInput,
            "other",
        );
        assert_error(
            create(Genesis { accounts: Vec::new(), ..genesis.clone() }).await,
            ErrorCode::InvalidInput,
            "operator",
        );
        create(genesis.clone()).await.unwrap();
        assert_error(
            create(Genesis { settings: Settings::default(), ..genesis }).await,
            ErrorCode::Conflict,
            "already exists",
        );
        let import = async |stripe, data: Vec<u8>| {
            node.call("operator", &format!("PUT /v1/weights/{stripe}/{hash}"), data).await
        };
        for stripe in 0..8 {
            import(stripe, weights.clone()).await.unwrap();
        }
        assert_error(import(8, vec![1; 1024]).await, ErrorCode::InvalidInput, "hash");
        assert_error(
            node.call("operator", "POST /v1/cluster/open", ()).await,
            ErrorCode::Unavailable,
            "not fully imported",
        );
        assert_error(node.call("site-0", "GET /v1/round", ()).await, ErrorCode::Unavailable, "not imported");
        import(8, weights).await.unwrap();
        node.call("operator", "POST /v1/cluster/open", ()).await.unwrap();
        cluster.run_round().await;
    });
}

#[test]
fn manifest_for_every_expert_is_read_although_it_exceeds_the_limit_of_other_requests() {
    run_simulation(1, async |simulation| {
        let options = ClusterOptions { node_count: 3, parameter_count: 5000, ..ClusterOptions::default() };
        let mut cluster = TestCluster::start_empty(simulation, options).await;
        let mut layout = cluster.layout.get_spec().clone();
        layout.striping.max_stripe_bytes = 4;
        (cluster.layout, cluster.options.parameter_count) =
            (moefed_protocol::ModelLayout::try_from(layout).unwrap().into(), 1);
        let moefed_client::ClusterSpec { layout, nodes, accounts, settings } = cluster.create_spec();
        let stripe_hashes = vec![Hash::default(); layout.get_stripe_count()];
        let genesis = Genesis {
            timeline: None,
            cluster_id: CLUSTER_ID.into(),
            layout,
            stripe_hashes,
            nodes,
            accounts,
            settings,
            previous_study: None,
        };
        let node = cluster.get_node(0);
        node.call("operator", "POST /v1/cluster", serde_json::to_vec(&genesis).unwrap()).await.unwrap();
        let submission = RawSubmission::new(&cluster, 0, 0, &Vec::from_iter(0..moefed_test_cluster::EXPERT_COUNT));
        assert!(serde_json::to_vec(&submission.manifest).unwrap().len() > MAX_REQUEST_BYTES);
        // The ledger refuses the begin, so the node has read and validated the manifest.
        assert_error(submission.begin(&node).await, ErrorCode::Unavailable, "not imported");
    });
}

#[test]
fn batch_stores_its_chunks_only_if_its_stripes_and_lengths_are_valid() {
    run_with_cluster(ClusterOptions::default(), async |cluster| {
        let (node, submission) = (cluster.get_node(1), RawSubmission::new(&cluster, 0, 0, &[0, 1]));
        submission.begin(&node).await.unwrap();
        let upload_batch = async |stripes: &str, chunk_count: usize| {
            let endpoint = format!("{}?further_stripes={stripes}", submission.format_upload_endpoint(0));
            node.call("site-0", &endpoint, submission.chunks[..chunk_count].concat()).await
        };
        for stripes in ["x", "1,7", "1,1,1,1,1,1,1,1"] {
            assert_error(upload_batch(stripes, 3).await, ErrorCode::InvalidInput, "further_stripes contains");
        }
        assert_error(upload_batch("2,1", 3).await, ErrorCode::InvalidInput, "has hash");
        assert_error(upload_batch("1,2", 2).await, ErrorCode::InvalidInput, "has 0 bytes");
        assert_error(upload_batch("1", 3).await, ErrorCode::TooLarge, "exceeds");
        upload_batch("1,2", 3).await.unwrap();
        cluster.close_and_verify_round(&[unwrap_receipt(submission.commit(&node).await.unwrap())]).await;
    });
}

#[test]
fn settings_that_a_decoder_treats_specially_are_refused_by_every_node() {
    run_with_cluster(ClusterOptions::default(), async |cluster| {
        for (settings, expected_text) in [
            (r#"{"training_config": {"optimizer": {"a": 1, "$serde_json::private::RawValue": "1"}}}"#, "$serde"),
            (r#"{"round_duration": "18446744073709551615s 1000000000ns"}"#, "expected a duration"),
            (r#"{"max_close_delay": "18446744073709551615s 1000000000ns"}"#, "expected auto or a duration"),
        ] {
            for index in 0..cluster.options.node_count {
                let body = format!(
                    r#"{{"request_id": 1, "action": {{"action": "update_settings", "settings": {settings}}}}}"#
                );
                let reply = cluster.get_node(index).call("operator", "POST /v1/actions", body).await;
                assert_error(reply, ErrorCode::InvalidInput, expected_text);
            }
        }
        cluster.run_round().await;
    });
}

#[test]
fn update_that_would_reset_an_omitted_setting_is_refused() {
    let mut options = ClusterOptions { settings: Settings::default(), ..ClusterOptions::default() };
    (options.settings.retained_rounds, options.settings.policy.site_token_cap) = (10, Some(500));
    run_with_cluster(options, async |cluster| {
        let update_settings = async |settings| {
            let body = json!({"request_id": 1, "action": {"action": "update_settings", "settings": settings}});
            cluster.get_node(0).call("operator", "POST /v1/actions", body.to_string()).await
        };
        let policy = json!({"site_token_cap": 500});
        assert_error(update_settings(json!({"policy": policy})).await, ErrorCode::InvalidInput, "omit retained_rounds");
        let reply = update_settings(json!({"policy": {}, "retained_rounds": 3})).await;
        assert_error(reply, ErrorCode::InvalidInput, "omit site_token_cap");
        update_settings(json!({"policy": policy, "retained_rounds": 2})).await.unwrap();
        assert_eq!(cluster.admin.get_round().await.unwrap().settings.retained_rounds, 2);
    });
}

#[test]
fn retry_of_an_executed_update_returns_its_first_result_after_an_omitted_setting_changed() {
    run_with_cluster(ClusterOptions { settings: Settings::default(), ..ClusterOptions::default() }, async |cluster| {
        let first_request = (1, json!({"policy": {}, "retained_rounds": 7}));
        let second_request = (2, json!({"policy": {"site_token_cap": 500}, "retained_rounds": 7}));
        for (request_id, settings) in [&first_request, &second_request, &first_request] {
            let body = json!({"request_id": request_id, "action": {"action": "update_settings", "settings": settings}});
            cluster.get_node(0).call("operator", "POST /v1/actions", body.to_string()).await.unwrap();
        }
        assert_eq!(cluster.admin.get_round().await.unwrap().settings.policy.site_token_cap, Some(500));
    });
}
