//! A node at its limit on connections.

use std::fs::{self, File};
use std::net::TcpStream;
use std::process::Command;

use moefed_platform::HttpsOptions;

use crate::deployment::start_three_nodes;
use crate::support::{BINARY, Background, send_request, wait_until};

#[test]
fn node_at_its_connection_limit_says_so_and_still_answers_health_checks_and_operators() {
    let (cluster, addresses) = start_three_nodes("");
    cluster.nodes.kill_node("node-0").unwrap();
    let (address, log_path) = (&addresses[0][0], cluster.get_path("limited.log"));
    let mut command = Command::new("sh");
    command.args(["-c", r#"ulimit -n 256 && exec "$0" node --config "$1""#, BINARY]);
    command.arg(cluster.get_path("nodes/node-0/node.toml")).stderr(File::create(&log_path).unwrap());
    let _node = Background(command.spawn().unwrap());
    cluster.wait_until_ready();
    let mut connections = Vec::new();
    // The node closes a connection that has not begun its handshake after a while, so each attempt opens new ones.
    wait_until("a site to be told of the limit", || {
        connections.clear();
        connections.extend((0..300).map(|_| TcpStream::connect(address).unwrap()));
        let options = HttpsOptions { ca_file: Some(cluster.get_path("ca.pem")), ..HttpsOptions::default() };
        assert_eq!(send_request(http::Request::get(format!("https://{address}/healthz")), options).unwrap(), "ok\n");
        let output = cluster.build_site_command("north", "site check").run();
        String::from_utf8_lossy(&output.stdout).contains("limit of 192 connections")
    });
    let problems = cluster.run_admin_command("status")["problems"].to_string();
    assert!(problems.contains("node-0 has reached its limit of 192 connections"), "{problems}");
    assert!(fs::read_to_string(log_path).unwrap().contains("the connection limit is reached"));
}
