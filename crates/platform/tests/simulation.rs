//! The simulation produces the faults that it documents, and replays.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use http::{Request, Response};
use moefed_platform::simulation::*;
use moefed_platform::{FileSystem, OpenMode, TransportError, process};
use tokio::time::sleep;

const SECOND: Duration = Duration::from_secs(1);

fn build_request() -> Request<Bytes> {
    Request::post("https://server:1/count").body(Bytes::new()).unwrap()
}

fn start_counting_server(simulation: &Simulation, network: &SimulatedNetwork) -> (SimulatedProcess, Arc<AtomicU64>) {
    let (server, counter) = (simulation.start_process("server"), Arc::new(AtomicU64::new(0)));
    let request_count = counter.clone();
    network.serve("server:1", &server, move |_| {
        request_count.fetch_add(1, Ordering::Relaxed);
        async { Response::new(Bytes::new()) }
    });
    (server, counter)
}

#[test]
fn pause_crash_and_abort_affect_all_tasks_of_one_process_only() {
    run_simulation(1, async |simulation| {
        let (node, tick_count) = (simulation.start_process("node"), Arc::new(AtomicU64::new(0)));
        let counter = tick_count.clone();
        node.spawn(async {
            process::spawn(async move {
                loop {
                    sleep(SECOND).await;
                    counter.fetch_add(1, Ordering::Relaxed);
                }
            });
        });
        sleep(SECOND * 5 / 2).await;
        node.pause();
        sleep(SECOND * 5).await;
        assert_eq!(tick_count.load(Ordering::Relaxed), 2);
        node.resume();
        node.set_clock_offset_millis(-500);
        assert_eq!(node.run(async { process::get_unix_millis() }).await, Some(process::get_unix_millis() - 500));
        assert_eq!(node.run(process::run_blocking(|| process::abort_process("reason"))).await, None::<()>);
        assert_eq!(node.wait_for_exit().await, ProcessExit::Aborted("reason".into()));
        sleep(SECOND * 5).await;
        assert_eq!((tick_count.load(Ordering::Relaxed), Arc::strong_count(&tick_count)), (3, 1));
    });
}

#[test]
#[should_panic(expected = "seed 1: process node panicked: invariant")]
fn panic_in_a_detached_task_fails_the_simulation() {
    run_simulation(1, async |simulation| {
        simulation.start_process("node").spawn(async { panic!("invariant") });
        sleep(SECOND).await;
    });
}

#[test]
fn power_loss_drops_keeps_or_tears_what_is_unsynced() {
    let observe_outcome = |seed| {
        run_simulation(seed, async |simulation| {
            let (disk, path) = (simulation.create_disk(), Path::new("/file"));
            let file = disk.open(path, OpenMode::Create).unwrap();
            file.write_all_at(&[1; 512], 0).unwrap();
            file.sync().unwrap();
            file.write_all_at(&[2; 1024], 512).unwrap();
            disk.lose_power();
            let contents = disk.read_file(path).ok()?;
            assert_eq!(contents[..512], [1; 512]);
            Some(contents.iter().filter(|byte| **byte == 2).count())
        })
    };
    assert_eq!((0..100).map(observe_outcome).collect::<BTreeSet<_>>(), [None, Some(0), Some(512), Some(1024)].into());
}

#[test]
fn atomic_write_survives_a_crash_at_every_step() {
    for (seed, step_count) in (0..200).zip((0..6).cycle()) {
        run_simulation(seed, async |simulation| {
            let (node, disk, path) = (simulation.start_process("node"), simulation.create_disk(), Path::new("/file"));
            disk.write_file_atomically(path, &[1; 2000]).unwrap();
            node.crash_after_steps(Some(step_count));
            let file_system = disk.clone();
            let result = node.run(async move { file_system.write_file_atomically(path, &[2; 2000]) }).await;
            assert_eq!(result.is_some(), step_count == 5);
            disk.lose_power();
            let contents = disk.read_file(path).unwrap();
            assert!(contents == [2; 2000] || (contents == [1; 2000] && result.is_none()));
        });
    }
}

#[test]
fn disk_fills_fails_to_sync_corrupts_and_rolls_back() {
    run_simulation(1, async |simulation| {
        let (disk, path) = (simulation.create_disk(), Path::new("/data/file"));
        disk.create_directory(Path::new("/data")).unwrap();
        disk.write_file_atomically(path, b"old").unwrap();
        let snapshot = disk.take_snapshot();
        disk.set_capacity_bytes(Some(5));
        assert_eq!(disk.write_file_atomically(path, b"new").unwrap_err().kind(), ErrorKind::StorageFull);
        disk.set_capacity_bytes(None);
        disk.set_next_sync_failing(true);
        disk.write_file_atomically(path, b"new").unwrap_err();
        disk.write_file_atomically(path, b"new").unwrap();
        assert_eq!(disk.corrupt_random_file(|_| true).unwrap(), path);
        assert_ne!(disk.read_file(path).unwrap(), b"new");
        disk.restore_snapshot(&snapshot);
        assert_eq!(disk.read_file(path).unwrap(), b"old");
        disk.wipe();
        assert_eq!(disk.read_file(path).unwrap_err().kind(), ErrorKind::NotFound);
    });
}

#[test]
fn one_way_partition_loses_the_request_or_only_the_reply() {
    run_simulation(1, async |simulation| {
        let network = simulation.create_network();
        let (server, request_count) = start_counting_server(&simulation, &network);
        let transport = network.create_transport("client");
        for (source, destination, expected_count) in [("client", "server", 0), ("server", "client", 1)] {
            network.block_route(source, destination);
            assert!(matches!(transport.send(build_request()).await, Err(TransportError::Interrupted(_))));
            assert_eq!(request_count.load(Ordering::Relaxed), expected_count);
            network.heal_partitions();
        }
        transport.send(build_request()).await.unwrap();
        server.crash();
        assert!(matches!(transport.send(build_request()).await, Err(TransportError::Connect(_))));
    });
}

#[test]
fn seed_decides_loss_and_duplication() {
    let run_seed = |seed| {
        run_simulation(seed, async |simulation| {
            let network = simulation.create_network();
            let faults = NetworkFaults { loss_probability: 0.1, duplication_probability: 0.5, ..Default::default() };
            network.set_faults(faults);
            let (_, request_count) = start_counting_server(&simulation, &network);
            let transport = network.create_transport("client");
            let results = futures::future::join_all((0..200).map(|_| transport.send(build_request()))).await;
            assert!(results.iter().any(Result::is_err) && request_count.load(Ordering::Relaxed) > 200);
            simulation.get_fingerprint()
        })
    };
    assert_eq!(run_seed(1), run_seed(1));
    assert_ne!(run_seed(1), run_seed(2));
}
