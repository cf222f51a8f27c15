//! Throughput and CPU time of HTTPS on loopback, memory per connection, and the accuracy and cost of link shaping.
//!
//! Run with `cargo bench -p moefed-https-server`. Client and server share the process, so its CPU time is their sum.

#[path = "../tests/common/mod.rs"]
mod common;

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use bytes::Bytes;
use common::{Authority, build_request, start_server};
use futures::future::join_all;
use futures::{StreamExt, stream};
use moefed_https_server::ServerTls;
use moefed_platform::{HttpsOptions, HttpsTransport, Link, LinkShape, Transport};
use rustix::time::{ClockId, clock_gettime};

const BODY_BYTES: usize = 250_000;

/// Returns the wall time and the CPU time of `work`, in seconds.
async fn measure_seconds(work: impl Future) -> (f64, f64) {
    let get_cpu_time = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap();
    let (start, start_cpu_time) = (Instant::now(), get_cpu_time());
    work.await;
    (start.elapsed().as_secs_f64(), (get_cpu_time() - start_cpu_time).as_secs_f64())
}

fn get_resident_kibibytes() -> f64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    status.split("VmRSS:").nth(1).unwrap().split_whitespace().next().unwrap().parse().unwrap()
}

async fn upload_bodies(transport: &HttpsTransport, server: SocketAddr, body_count: usize) {
    static BODY: [u8; BODY_BYTES] = [7; BODY_BYTES];
    let upload = async |_| {
        let response = transport.send(build_request(server, "/length", Bytes::from_static(&BODY))).await.unwrap();
        assert_eq!(response.body(), &BODY_BYTES.to_string());
    };
    stream::iter(0..body_count).for_each_concurrent(32, upload).await;
}

async fn connect_sites(
    authority: &Authority,
    server: SocketAddr,
    shape: LinkShape,
    count: usize,
) -> Vec<HttpsTransport> {
    let connect = async |_| {
        let options = HttpsOptions { link: Some(Link::new(shape)), ..authority.build_options() };
        let transport = HttpsTransport::new(options).unwrap();
        upload_bodies(&transport, server, 1).await;
        transport
    };
    stream::iter(0..count).map(connect).buffered(64).collect().await
}

#[tokio::main(worker_threads = 8)]
async fn main() {
    let authority = Authority::create();
    let tls = authority.issue_server_tls(3000);
    let (api, _) = start_server(tls.clone()).await;
    let (peer, _) = start_server(ServerTls { client_ca_file: Some(authority.get_ca_file()), ..tls }).await;

    let start_kibibytes = get_resident_kibibytes();
    let sites = connect_sites(&authority, api, LinkShape::default(), 4000).await;
    println!(
        "memory of a used connection, both ends: {:.0} KiB",
        (get_resident_kibibytes() - start_kibibytes) / 4000.0
    );
    drop(sites);

    let client_identity = Some(authority.issue_certificate("node", 3000));
    let transport = HttpsTransport::new(HttpsOptions { client_identity, ..authority.build_options() }).unwrap();
    for (name, server) in [("API", api), ("peer", peer)].repeat(3) {
        let (seconds, cpu_seconds) = measure_seconds(upload_bodies(&transport, server, 8000)).await;
        let gigabytes = (8000 * BODY_BYTES) as f64 / 1e9;
        println!("one {name} connection: {:.2} GB/s, {:.2} CPU s/GB", gigabytes / seconds, cpu_seconds / gigabytes);
    }

    for (site_count, mbps, round_trip_ms) in [(1, 20, 30), (1, 100, 300), (400, 20, 30)] {
        let round_trip = Duration::from_millis(round_trip_ms);
        let shape = LinkShape { uplink_mbps: Some(mbps as f64), downlink_mbps: Some(100.0), round_trip };
        let sites = connect_sites(&authority, api, shape, site_count).await;
        let uploads = sites.iter().map(|site| upload_bodies(site, api, mbps * 5_000_000 / 8 / BODY_BYTES));
        let (seconds, cpu_seconds) = measure_seconds(join_all(uploads)).await;
        let ideal_seconds = 5.0 + round_trip.as_secs_f64();
        println!(
            "{site_count} x {mbps} Mbps: {seconds:.3} s, ideal {ideal_seconds:.3} s, {:.2} cores",
            cpu_seconds / seconds
        );
    }
}
