//! Sites that reach one address only, through nginx and tinyproxy, and what `site check` says when they cannot.

use std::fs;
use std::net::TcpStream;
use std::path::Path;
use std::process::{Command, Stdio};

use moefed_platform::{HttpsOptions, HttpsTransport, Transport};
use moefed_provision::PortReservation;
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use serde_json::{Value, json};

use crate::deployment::start_three_nodes;
use crate::support::{Background, Moefed, TestCluster, send_request, wait_until};

const NGINX_EXAMPLE: &str = include_str!("../../../../deploy/nginx.conf");

fn start_proxy(port: &PortReservation, command: &mut Command) -> Background {
    let process =
        Background(command.stdout(Stdio::null()).spawn().expect("this test needs nginx and tinyproxy in PATH"));
    wait_until("the proxy to listen", || TcpStream::connect(port.address).is_ok());
    process
}

/// Writes `private-ca.pem`, and for localhost `public.key` and the chain `public.pem`.
fn create_private_ca(directory: &Path, intermediate_count: usize) {
    let describe_authority = |name: String| {
        let mut parameters = CertificateParams::default();
        parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        parameters.distinguished_name.push(DnType::CommonName, name);
        parameters
    };
    let root_parameters = describe_authority("Private test authority".into());
    let mut authority = CertifiedIssuer::self_signed(root_parameters, KeyPair::generate().unwrap()).unwrap();
    fs::write(directory.join("private-ca.pem"), authority.pem()).unwrap();
    let mut chain = String::new();
    for index in 0..intermediate_count {
        let parameters = describe_authority(format!("Intermediate {index}"));
        authority = CertifiedIssuer::signed_by(parameters, KeyPair::generate().unwrap(), &authority).unwrap();
        chain.insert_str(0, &authority.pem());
    }
    let key = KeyPair::generate().unwrap();
    let certificate =
        CertificateParams::new(["localhost".into(), "127.0.0.1".into()]).unwrap().signed_by(&key, &authority).unwrap();
    fs::write(directory.join("public.pem"), certificate.pem() + &chain).unwrap();
    fs::write(directory.join("public.key"), key.serialize_pem()).unwrap();
}

fn read_site_config(cluster: &TestCluster, site: &str) -> toml::Table {
    fs::read_to_string(cluster.get_path(&format!("sites/{site}.toml"))).unwrap().parse().unwrap()
}

/// Gives `site` one address, at which it trusts `ca_file`.
fn set_site_address(cluster: &TestCluster, site: &str, address: &str, ca_file: &Path) {
    let mut config = read_site_config(cluster, site);
    config["connection"] = toml::Value::try_from(json!({"addresses": [address], "ca_file": ca_file})).unwrap();
    fs::write(cluster.get_path(&format!("sites/{site}.toml")), config.to_string()).unwrap();
}

/// Three nodes, and sites whose one address is a reverse proxy with a certificate from a private authority.
struct ProxiedCluster {
    cluster: TestCluster,
    public_port: PortReservation,
    api_addresses: Vec<String>,
}

fn start_proxied_cluster() -> ProxiedCluster {
    start_proxied_cluster_with(None)
}

/// With `intermediate_count`, the nodes have no public address, and present the proxy's chain of that many intermediates.
fn start_proxied_cluster_with(intermediate_count: Option<usize>) -> ProxiedCluster {
    let (public_port, authority) = (PortReservation::reserve_any().unwrap(), tempfile::tempdir().unwrap());
    create_private_ca(authority.path(), intermediate_count.unwrap_or(0));
    let [ca_path, chain_path, key_path] =
        ["private-ca.pem", "public.pem", "public.key"].map(|name| authority.path().join(name));
    let mut header = format!("public_address = 'localhost:{}'\npublic_ca = {ca_path:?}", public_port.address.port());
    if intermediate_count.is_some() {
        header =
            format!("[api_certificate]\ncertificate_file = {chain_path:?}\nkey_file = {key_path:?}\nca = {ca_path:?}");
    }
    let (cluster, addresses) = start_three_nodes(&header);
    fs::create_dir(cluster.get_path("nginx")).unwrap();
    for name in ["public.pem", "public.key"] {
        fs::copy(authority.path().join(name), cluster.get_path("nginx").join(name)).unwrap();
    }
    let admin_config: toml::Table = fs::read_to_string(cluster.get_path("admin.toml")).unwrap().parse().unwrap();
    let api_ca_path = cluster.get_path(admin_config["connection"]["ca_file"].as_str().unwrap());
    fs::copy(api_ca_path, cluster.get_path("nginx/api-ca.pem")).unwrap();
    ProxiedCluster { cluster, public_port, api_addresses: addresses.into_iter().map(|[api, _]| api).collect() }
}

/// Runs the example configuration, after `edit`.
fn start_nginx(proxied: &ProxiedCluster, edit: impl FnOnce(String) -> String) -> Background {
    let (directory, port) = (proxied.cluster.get_path("nginx"), &proxied.public_port);
    let servers: String =
        proxied.api_addresses.iter().map(|address| format!("server {address} max_fails=0;")).collect();
    let lines = NGINX_EXAMPLE.lines().filter(|line| !line.contains(".meridale.example"));
    let server = Vec::from_iter(lines)
        .join("\n")
        .replace("upstream moefed {", &format!("upstream moefed {{ {servers}"))
        .replace("listen 443", &format!("listen {}", port.address))
        .replace("/etc/moefed", directory.to_str().unwrap());
    let temporary_paths =
        ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map(|kind| format!("{kind}_temp_path {kind};")).concat();
    let config = format!(
        "daemon off; master_process off; pid pid; events {{}} http {{ access_log access.log; {temporary_paths}\n{}\n}}",
        edit(server)
    );
    fs::write(directory.join("nginx.conf"), config).unwrap();
    start_proxy(port, Command::new("nginx").args(["-e", "stderr", "-c", "nginx.conf", "-p"]).arg(&directory))
}

/// Starts a forward proxy that allows tunnels to `allowed_port` only.
fn start_tinyproxy(cluster: &TestCluster, allowed_port: u16) -> (PortReservation, Background) {
    let (port, log_path) = (PortReservation::reserve_any().unwrap(), cluster.get_path("tinyproxy.log"));
    let config = format!(
        "Listen 127.0.0.1\nPort {}\nTimeout 600\nLogFile {log_path:?}\nLogLevel Connect\nConnectPort {allowed_port}\n\
         BasicAuth hospital secret\n",
        port.address.port()
    );
    fs::write(cluster.get_path("tinyproxy.conf"), config).unwrap();
    let process =
        start_proxy(&port, Command::new("tinyproxy").args(["-d", "-c"]).arg(cluster.get_path("tinyproxy.conf")));
    (port, process)
}

fn with_proxy(mut command: Moefed, proxy_url: &str, no_proxy: &str) -> Moefed {
    command.0.env_remove("https_proxy").env_remove("no_proxy").env("HTTPS_PROXY", proxy_url).env("NO_PROXY", no_proxy);
    command
}

#[track_caller]
fn expect_failed_stage(command: Moefed, expected_stage: &str) -> Value {
    let report = command.expect_json(1);
    assert_eq!(report["addresses"][0]["failed_stage"], expected_stage, "{report}");
    report
}

#[test]
fn reverse_proxy_accepts_the_longest_certificate_chain_that_a_site_accepts() {
    let mut proxied = start_proxied_cluster_with(Some(6));
    let _nginx = start_nginx(&proxied, |config| config);
    let address = format!("localhost:{}", proxied.public_port.address.port());
    set_site_address(&proxied.cluster, "north", &address, &proxied.cluster.get_path("nginx/api-ca.pem"));
    proxied.cluster.submit_accepted("north", &[(1, 10)]);
}

#[test]
fn site_completes_rounds_through_a_reverse_proxy_while_a_node_is_down() {
    let mut proxied = start_proxied_cluster();
    for listen_options in ["ssl http2;", "ssl;"] {
        let _nginx = start_nginx(&proxied, |config| config.replace("ssl http2;", listen_options));
        let cluster = &mut proxied.cluster;
        cluster.sync_site("north");
        cluster.nodes.kill_node("node-1").unwrap();
        cluster.submit_accepted("north", &[(1, 10), (5, 20)]);
        cluster.close_round();
        assert_eq!(cluster.sync_site("north"), [1, 5]);
        cluster.nodes.start_node("node-1").unwrap();
        cluster.wait_until_ready();
    }
    let log = fs::read_to_string(proxied.cluster.get_path("nginx/access.log")).unwrap();
    for protocol in ["HTTP/2.0", "HTTP/1.1"] {
        assert!(log.lines().any(|line| line.contains("/chunks/") && line.contains(protocol)), "{protocol}: {log}");
    }
}

#[test]
fn reverse_proxy_forwards_a_request_for_an_ip_address() {
    let proxied = start_proxied_cluster();
    let _nginx = start_nginx(&proxied, |config| config);
    let options = HttpsOptions { ca_file: Some(proxied.cluster.get_path("sites/ca.pem")), ..HttpsOptions::default() };
    let request = http::Request::get(format!("https://{}/v1/openapi.json", proxied.public_port.address));
    let response = send_request(request, options).unwrap();
    assert!(response.contains("/v1/round"), "{response}");
}

#[test]
fn demo_and_its_sites_use_no_proxy_for_the_local_cluster() {
    with_proxy(Moefed::new("demo --round-duration 3s"), "http://[", "example.invalid").expect_json(0);
}

#[test]
fn site_tunnels_through_the_forward_proxy_unless_no_proxy_lists_the_address() {
    let mut proxied = start_proxied_cluster();
    let _nginx = start_nginx(&proxied, |config| config);
    let cluster = &mut proxied.cluster;
    let (proxy_port, _tinyproxy) = start_tinyproxy(cluster, proxied.public_port.address.port());
    let proxy_url = format!("http://hospital:secret@{}", proxy_port.address);
    let count_tunnels = |cluster: &TestCluster| {
        fs::read_to_string(cluster.get_path("tinyproxy.log")).unwrap().matches("CONNECT localhost").count()
    };
    with_proxy(cluster.build_sync_command("north"), &proxy_url, "localhost").expect_json(0);
    assert_eq!(count_tunnels(cluster), 0);

    let submission = cluster.prepare_submission("north", &[(2, 7)]);
    let receipt = with_proxy(cluster.build_submit_command(&submission), &proxy_url, "").expect_json(0);
    assert!(count_tunnels(cluster) > 0);
    assert_eq!(cluster.submit(&submission, "accepted"), receipt);
    cluster.close_round();
    assert_eq!(
        with_proxy(cluster.build_sync_command("north"), &proxy_url, "").expect_json(0)["downloaded_experts"],
        json!([2])
    );

    with_proxy(cluster.build_sync_command("north"), "http://[", "").expect_error(2, "HTTPS_PROXY");
    let without_password = format!("http://{}", proxy_port.address);
    expect_failed_stage(with_proxy(cluster.build_site_command("north", "site check"), &without_password, ""), "proxy");
    // The proxy refuses tunnels to a node's own port.
    set_site_address(cluster, "south", &proxied.api_addresses[0], &cluster.get_path("nginx/api-ca.pem"));
    expect_failed_stage(with_proxy(cluster.build_site_command("south", "site check"), &proxy_url, ""), "proxy");
}

#[test]
fn errors_name_a_proxy_limit_on_bodies_and_a_wrong_clock() {
    let mut proxied = start_proxied_cluster();
    let round = json!({"version": 0, "open_round": 1, "server_time_ms": 0, "settings": {}, "placement_epoch": 0, "down_nodes": []});
    let old_clock = format!("location = /v1/round {{ return 200 '{round}'; }} location / {{");
    let nginx = start_nginx(&proxied, |config| config.replace("location / {", &old_clock));
    expect_failed_stage(proxied.cluster.build_site_command("north", "site check"), "clock");
    drop(nginx);
    let _nginx = start_nginx(&proxied, |config| config.replace("max_body_size 64m", "max_body_size 8k"));
    let cluster = &mut proxied.cluster;
    let submission = cluster.prepare_submission("north", &[(2, 7)]);
    cluster.build_submit_command(&submission).expect_error(2, "raise its limit on request bodies");
    expect_failed_stage(cluster.build_site_command("north", "site check"), "body_limit");
}

#[test]
fn refusal_of_an_unread_body_passes_the_reverse_proxy_unchanged() {
    let proxied = start_proxied_cluster();
    let _nginx = start_nginx(&proxied, |config| config);
    let options = HttpsOptions { ca_file: Some(proxied.cluster.get_path("sites/ca.pem")), ..HttpsOptions::default() };
    let uri = format!("https://localhost:{}/v1/link-test", proxied.public_port.address.port());
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let transport = HttpsTransport::new(options).unwrap();
        for _ in 0..40 {
            let request = http::Request::post(&uri).body(vec![0; 4 << 20].into()).unwrap();
            assert_eq!(transport.send(request).await.unwrap().status(), 401);
        }
    });
}

#[test]
fn nodes_ignore_the_proxy_environment() {
    let cluster = TestCluster::start();
    let closed_port = PortReservation::reserve_any().unwrap();
    cluster.nodes.kill_node("node-0").unwrap();
    let node = Moefed::new("node").with_option("--config", cluster.get_path("nodes/node-0/node.toml"));
    let _node = with_proxy(node, &format!("http://{}", closed_port.address), "").spawn();
    cluster.wait_until_ready();
}

#[test]
fn check_measures_the_link_and_names_the_stage_that_fails() {
    let cluster = TestCluster::start();
    let check = |arguments: &str| cluster.build_site_command("site-000", &format!("site check {arguments}"));
    let report = check("--uplink-mbps 4").expect_json(0);
    assert_eq!(report["addresses"].as_array().unwrap().len(), 5);
    // The limit is an upper bound on any machine.
    assert!(report["link"]["uplink_mbps"].as_f64().is_some_and(|rate| rate > 0.0 && rate <= 4.0), "{report}");

    let connection = &read_site_config(&cluster, "site-000")["connection"];
    let node_address = connection["addresses"][0].as_str().unwrap();
    let ca_path = cluster.get_path("sites").join(connection["ca_file"].as_str().unwrap());
    let closed_port = PortReservation::reserve_any().unwrap();
    create_private_ca(cluster.directory.path(), 0);
    // The first name is not a valid DNS name, so no query leaves the machine.
    let cases = [
        ("empty..label:443", ca_path.clone(), "dns"),
        (&closed_port.address.to_string(), ca_path.clone(), "tcp"),
        (node_address, cluster.get_path("private-ca.pem"), "tls"),
    ];
    for (address, ca_file, expected_stage) in cases {
        set_site_address(&cluster, "site-000", address, &ca_file);
        assert_eq!(expect_failed_stage(check(""), expected_stage)["link"], Value::Null);
    }
    set_site_address(&cluster, "site-000", node_address, &ca_path);
    let mut config = read_site_config(&cluster, "site-000");
    config["token"] = "wrong".into();
    fs::write(cluster.get_path("sites/site-000.toml"), config.to_string()).unwrap();
    expect_failed_stage(check(""), "authentication");
}

#[test]
fn check_fails_on_a_file_system_without_flock_or_directory_fsync() {
    let cluster = TestCluster::start();
    let list_files =
        || Vec::from_iter(std::fs::read_dir(cluster.get_path("sites")).unwrap().map(|entry| entry.unwrap().path()));
    let initial_files = list_files();
    for (function, code, expected_text) in
        [("flock", "ENOLCK", "flock failed"), ("fsync", "EINVAL", "fsync of a directory")]
    {
        let [source_path, library_path] =
            ["c", "so"].map(|extension| cluster.get_path(&format!("{function}.{extension}")));
        std::fs::write(&source_path, format!("#include <errno.h>\nint {function}() {{ errno = {code}; return -1; }}"))
            .unwrap();
        let mut compiler = std::process::Command::new("cc");
        assert!(
            compiler.args(["-shared", "-fPIC", "-o"]).args([&library_path, &source_path]).status().unwrap().success()
        );
        let mut check = cluster.build_site_command("site-000", "site check");
        check.0.env("LD_PRELOAD", library_path);
        let report = check.expect_json(1);
        assert!(report["state_directory_error"].as_str().unwrap().contains(expected_text), "{report}");
        assert_eq!(list_files(), initial_files);
    }
}
