//! Every release must open the files in `tests/data/format-1`: three nodes' data directories, a site's state directory
//! and a backup. They hold no key or certificate, and their tokens are the test-only account names of [`TestCluster`].
//!
//! Never regenerate a committed fixture. A new format gets a new directory, which the ignored test writes.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use moefed_client::{BackupDirectory, Site, SubmissionInput};
use moefed_platform::FileSystem;
use moefed_platform::simulation::{SimulatedDisk, Simulation, run_simulation};
use moefed_protocol::admin::AdminAction;
use moefed_protocol::round::compute_version_hash;
use moefed_protocol::{Encoding, Hash, ModelLayout, Receipt, StripeIndex, SubmissionId, Verdict, Version};
use moefed_test_cluster::TestCluster;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::workload::{build_options, create_input, create_layout, import_model};

const NODE_COUNT: usize = 3;
const EXPECTATIONS_FILE: &str = "expected.json";

/// What the release that wrote the fixture observed.
#[derive(Serialize, Deserialize)]
struct Expectations {
    /// Site "north" contributed to rounds 1 and 2.
    north_receipts: Vec<Receipt>,
    /// Site "south" is acknowledged in the open round 3.
    south_receipt: Receipt,
    /// Site "north" has uploaded one of the three chunks of this submission.
    pending_id: SubmissionId,
    /// Of versions 0 to 2, and of version 3 with both submissions.
    version_hashes: Vec<Hash>,
}

fn get_fixture_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/data/format-1")
}

fn read_expectations() -> Expectations {
    serde_json::from_slice(&fs::read(get_fixture_directory().join(EXPECTATIONS_FILE)).unwrap()).unwrap()
}

fn build_cluster(simulation: Simulation) -> TestCluster {
    let mut options = build_options(create_layout(3, 2048), NODE_COUNT);
    // The ledger then has a snapshot as well as log entries after it.
    options.tuning.consensus.snapshot_entry_count = 8;
    TestCluster::new(simulation, options)
}

fn copy_to_disk(source: &Path, disk: &SimulatedDisk, destination: &Path) {
    if source.is_file() {
        return disk.write_file_atomically(destination, &fs::read(source).unwrap()).unwrap();
    }
    disk.create_directory(destination).unwrap();
    for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
        copy_to_disk(&entry.path(), disk, &destination.join(entry.file_name()));
    }
}

fn copy_from_disk(disk: &SimulatedDisk, source: &Path, destination: &Path) {
    let Ok(names) = disk.list_directory(source) else {
        return fs::write(destination, disk.read_file(source).unwrap()).unwrap();
    };
    fs::create_dir_all(destination).unwrap();
    names.iter().for_each(|name| copy_from_disk(disk, &source.join(name), &destination.join(name)));
}

/// Returns the hash of the weights that the nodes serve for `version`.
async fn hash_exported_version(cluster: &TestCluster, version: u64) -> Hash {
    let hashes = Arc::new(Mutex::new(vec![Hash::default(); cluster.layout.get_stripe_count()]));
    let output = hashes.clone();
    let hash_stripe = move |stripe: StripeIndex, weights: &[f32]| {
        output.lock()[stripe.to_usize()] = Hash::compute(bytemuck::cast_slice(weights));
        Ok(())
    };
    cluster.admin.export_model(Version(version), Arc::new(hash_stripe)).await.unwrap();
    compute_version_hash(&hashes.lock())
}

/// Returns deltas of the form `trained - base`, which the client encodes against its cached base.
fn create_trained_input(site: &Site, layout: &Arc<ModelLayout>, base_version: u64) -> SubmissionInput {
    let input = create_input(base_version, [0, 1], 1 + base_version);
    let (site, layout, steps) = (site.clone(), layout.clone(), input.deltas.clone());
    let read_deltas = move |stripe: StripeIndex, output: &mut [f32]| {
        steps.read_stripe(stripe, output)?;
        let base = site.read_cached_stripe(&layout, Version(base_version), stripe).unwrap();
        output.iter_mut().zip(base).for_each(|(delta, base)| *delta = (base + *delta) - base);
        Ok(())
    };
    SubmissionInput { deltas: Arc::new(read_deltas), ..input }
}

#[test]
fn format_1_opens_with_its_versions_receipts_weights_and_pending_submission() {
    let directory = get_fixture_directory();
    let expected = read_expectations();
    run_simulation(1, async |simulation| {
        let cluster = build_cluster(simulation);
        for (index, disk) in cluster.disks[..NODE_COUNT].iter().enumerate() {
            copy_to_disk(&directory.join(format!("node-{index}")), disk, Path::new("/data"));
        }
        let cluster = cluster.start_nodes().await;
        cluster.wait_until_ready().await;
        let (admin, status) = (&cluster.admin, cluster.admin.get_status().await.unwrap());
        assert_eq!((status.version, status.acknowledged_count, status.pending_count), (Version(2), 1, 1));
        assert_eq!(status.pinned_versions, [Version(0)]);
        assert_eq!(admin.list_actions().await.unwrap().len(), 3);
        assert_eq!(admin.list_receipts("north", None, None).await.unwrap(), expected.north_receipts);
        assert_eq!(admin.list_receipts("south", None, None).await.unwrap(), [expected.south_receipt]);
        for version in 0..=2 {
            assert_eq!(hash_exported_version(&cluster, version).await, expected.version_hashes[version as usize]);
        }

        let north = cluster.create_site("north");
        copy_to_disk(&directory.join("north"), &north.disk, Path::new("/state"));
        let site = north.open().await;
        assert_eq!(moefed_test_cluster::list_site_receipts(&site).await, expected.north_receipts);
        assert_eq!(site.get_synced_version(), Some(Version(2)));
        assert_eq!(site.sync(None).await.unwrap().downloaded_bytes, 0);
        cluster.verify_weights(&site, 2, None).await;
        let receipt = site.submit(create_trained_input(&site, &cluster.layout, 2)).await.unwrap();
        assert_eq!((receipt.submission_id, receipt.status), (expected.pending_id, Verdict::Accepted));
        assert_eq!(north.link.take_request_count("PUT"), 2);
        assert!(admin.audit(Version(1)).await.unwrap().matches);
        assert!(admin.audit(admin.close_round().await.unwrap()).await.unwrap().matches);
        assert_eq!(hash_exported_version(&cluster, 3).await, expected.version_hashes[3]);
    });
}

#[test]
fn backup_of_format_1_restores_its_weights_and_receipts() {
    let directory = get_fixture_directory();
    let expected = read_expectations();
    run_simulation(1, async |simulation| {
        let backup_disk = simulation.create_disk();
        copy_to_disk(&directory.join("backup"), &backup_disk, Path::new("/backup"));
        let backup = BackupDirectory::open(Path::new("/backup"), backup_disk).await.unwrap();
        let cluster = build_cluster(simulation).start_nodes().await;
        cluster.restore_backup(&backup, Some(Version(10))).await.unwrap();
        assert_eq!(hash_exported_version(&cluster, 10).await, expected.version_hashes[2]);
        assert_eq!(cluster.admin.list_receipts("north", None, None).await.unwrap(), expected.north_receipts);
    });
}

#[test]
#[ignore = "writes the fixture of a new format"]
fn write_fixture() {
    let directory = get_fixture_directory();
    fs::create_dir_all(directory.parent().unwrap()).unwrap();
    fs::create_dir(&directory).expect("an existing fixture must not be replaced");
    run_simulation(1, async |simulation| {
        let cluster = build_cluster(simulation).start_nodes().await;
        import_model(&cluster).await;
        cluster.admin.execute(AdminAction::PinVersion { version: Version(0) }).await.unwrap();
        let north = cluster.create_site("north");
        let (site, mut north_receipts) = (north.open().await, Vec::new());
        for base_version in 0..2 {
            site.sync(None).await.unwrap();
            north_receipts.push(site.submit(create_trained_input(&site, &cluster.layout, base_version)).await.unwrap());
            cluster.admin.close_round().await.unwrap();
        }
        site.sync(None).await.unwrap();
        let south_input = SubmissionInput { encoding: Encoding::Int8, ..create_input(2, [1, 2], 9) };
        let south_receipt = cluster.create_site("south").open().await.submit(south_input).await.unwrap();
        let pending = site.prepare(create_trained_input(&site, &cluster.layout, 2)).await.unwrap();
        let pending_id = pending.get_id();
        north.link.disconnect_after("PUT", 1);
        site.upload_and_commit(pending).await.unwrap_err();

        for (index, disk) in cluster.disks[..NODE_COUNT].iter().enumerate() {
            copy_from_disk(disk, Path::new("/data"), &directory.join(format!("node-{index}")));
        }
        copy_from_disk(&north.disk, Path::new("/state"), &directory.join("north"));
        let backup_disk = cluster.simulation.create_disk();
        cluster.admin.create_backup(Path::new("/backup"), backup_disk.clone()).await.unwrap();
        copy_from_disk(&backup_disk, Path::new("/backup"), &directory.join("backup"));

        let mut version_hashes = Vec::new();
        for version in 0..=2 {
            version_hashes.push(hash_exported_version(&cluster, version).await);
        }
        north.link.clear_faults();
        site.resume_submissions().await.unwrap();
        cluster.admin.close_round().await.unwrap();
        version_hashes.push(hash_exported_version(&cluster, 3).await);
        let expectations = Expectations { north_receipts, south_receipt, pending_id, version_hashes };
        fs::write(directory.join(EXPECTATIONS_FILE), serde_json::to_vec_pretty(&expectations).unwrap()).unwrap();
    });
}
