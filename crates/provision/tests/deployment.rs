//! The files that provisioning writes, and what a second run leaves alone.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};
use std::path::{Path, PathBuf};

use moefed_platform::load_config;
use moefed_protocol::admin::Role;
use moefed_protocol::config::{AdminConfig, NodeConfig, SiteConfig};
use moefed_protocol::{FeatureLevel, RequiredLevel, Settings};
use moefed_provision::{Deployment, Description, LockedDeployment};

fn describe_nodes(names: &[&str]) -> String {
    let describe =
        |name| format!("[[nodes]]\nname = '{name}'\napi_address = '{name}.test:1'\npeer_address = '{name}.test:2'\n");
    names.iter().map(describe).collect()
}

fn provision(directory: &Path, description: &str, site_names: &[&str]) -> Result<LockedDeployment, String> {
    let path = directory.join("cluster.toml");
    fs::write(&path, format!("format = 1\n{description}")).unwrap();
    let site_names: Vec<_> = site_names.iter().map(ToString::to_string).collect();
    Description::load(&path)
        .and_then(|description| LockedDeployment::provision(&directory.join("output"), description, &site_names))
        .map(|(deployment, _)| deployment)
        .map_err(|error| format!("{error:#}"))
}

/// Also asserts that every file and directory is private.
fn read_private_files(directory: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let mut files = BTreeMap::new();
    for entry in fs::read_dir(directory).unwrap() {
        let path = entry.unwrap().path();
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o077, 0, "{path:?} is not private");
        if path.is_dir() {
            files.extend(read_private_files(&path));
        } else {
            files.insert(path.clone(), fs::read(path).unwrap());
        }
    }
    files
}

fn list_changed_files(before: &BTreeMap<PathBuf, Vec<u8>>, directory: &Path) -> Vec<String> {
    let after = read_private_files(directory);
    let changed_paths = before.keys().filter(|path| after.get(*path) != before.get(*path));
    changed_paths.map(|path| path.strip_prefix(directory).unwrap().display().to_string()).collect()
}

#[test]
fn second_run_adds_files_and_keeps_credentials_and_node_ids() {
    let directory = tempfile::tempdir().unwrap();
    let output = directory.path().join("output");
    provision(directory.path(), &describe_nodes(&["a", "b", "c"]), &["north", "south"]).unwrap();
    fs::remove_file(output.join("sites/south.toml")).unwrap();
    let files = read_private_files(&output);
    let admin: AdminConfig = load_config(output.join("admin.toml")).unwrap();
    provision(directory.path(), &describe_nodes(&["a", "b", "c"]), &["north", "south"]).unwrap();
    assert_eq!(read_private_files(&output), files);

    let deployment = provision(directory.path(), &describe_nodes(&["d", "c", "b"]), &["east", "north"]).unwrap();
    assert_eq!(deployment.list_nodes().iter().map(|node| node.id.0).collect::<Vec<_>>(), [3, 2, 1]);
    let expected_changes = [
        "admin.toml",
        "authority/inventory.toml",
        "nodes/b/node.toml",
        "nodes/b/removed-nodes.txt",
        "nodes/c/node.toml",
        "nodes/c/removed-nodes.txt",
    ];
    assert_eq!(list_changed_files(&files, &output), expected_changes);
    let new_admin: AdminConfig = load_config(output.join("admin.toml")).unwrap();
    assert_eq!(new_admin.connection.addresses, ["d.test:1", "c.test:1", "b.test:1"]);
    assert_eq!((new_admin.operator_token, new_admin.auditor_token), (admin.operator_token, admin.auditor_token));
    assert!(output.join("sites/east.toml").exists());
    assert_eq!(load_config::<NodeConfig>(output.join("nodes/d/node.toml")).unwrap().node_id.0, 3);
}

#[test]
fn kit_whose_nodes_were_all_replaced_gets_the_new_addresses_and_is_reported() {
    let directory = tempfile::tempdir().unwrap();
    let (output, path) = (directory.path().join("output"), directory.path().join("cluster.toml"));
    provision(directory.path(), &describe_nodes(&["a", "b", "c"]), &["north"]).unwrap();
    let mut expected_kit: SiteConfig = load_config(output.join("sites/north.toml")).unwrap();
    provision(directory.path(), &describe_nodes(&["c", "d", "e"]), &["south"]).unwrap();
    fs::write(&path, format!("format = 1\n{}", describe_nodes(&["d", "e", "f"]))).unwrap();
    let (_, report) = LockedDeployment::provision(&output, Description::load(&path).unwrap(), &[]).unwrap();
    assert_eq!(report.retired_addresses, ["c.test:1"]);
    assert_eq!(report.updated_accounts, ["north"]);
    expected_kit.connection.addresses = ["d.test:1", "e.test:1", "f.test:1"].map(String::from).into();
    assert_eq!(load_config::<SiteConfig>(output.join("sites/north.toml")).unwrap(), expected_kit);
}

#[test]
fn capacity_can_be_set_later_and_only_its_node_gets_the_key() {
    let directory = tempfile::tempdir().unwrap();
    let (output, nodes) = (directory.path().join("output"), describe_nodes(&["a", "b", "c"]));
    provision(directory.path(), &nodes, &[]).unwrap();
    let files = read_private_files(&output);
    assert!(!fs::read_to_string(output.join("nodes/b/node.toml")).unwrap().contains("capacity"));
    provision(directory.path(), &nodes.replace("name = 'b'", "name = 'b'\ncapacity = 50"), &[]).unwrap();
    assert_eq!(list_changed_files(&files, &output), ["authority/inventory.toml", "nodes/b/node.toml"]);
    assert_eq!(load_config::<NodeConfig>(output.join("nodes/b/node.toml")).unwrap().capacity, 50.try_into().ok());
}

/// Builds from before this setting refuse a file with its key.
#[test]
fn buffer_memory_is_written_only_if_it_differs_from_the_default() {
    let directory = tempfile::tempdir().unwrap();
    let (output, nodes) = (directory.path().join("output"), describe_nodes(&["a", "b", "c"]));
    provision(directory.path(), &nodes, &[]).unwrap();
    for path in ["authority/inventory.toml", "nodes/a/node.toml"] {
        assert!(!fs::read_to_string(output.join(path)).unwrap().contains("buffer_memory_bytes"), "{path}");
    }
    provision(directory.path(), &format!("[resources]\nbuffer_memory_bytes = 1000\n{nodes}"), &[]).unwrap();
    let config: NodeConfig = load_config(output.join("nodes/a/node.toml")).unwrap();
    assert_eq!(config.resources.buffer_memory_bytes, 1000);
}

#[test]
fn renewal_changes_only_the_certificates_of_the_named_node() {
    let directory = tempfile::tempdir().unwrap();
    let output = directory.path().join("output");
    let deployment = provision(directory.path(), &describe_nodes(&["a", "b", "c"]), &["north"]).unwrap();
    let files = read_private_files(&output);
    deployment.renew_certificates(&["b".into()], 30).unwrap();
    assert_eq!(list_changed_files(&files, &output), ["nodes/b/api.pem", "nodes/b/peer.pem"]);
    assert!(deployment.renew_certificates(&["x".into()], 30).unwrap_err().to_string().contains("\"x\""));
}

#[test]
fn public_address_and_external_certificate_reach_the_kits_and_nodes() {
    let directory = tempfile::tempdir().unwrap();
    let identity = rcgen::generate_simple_self_signed(["a.test".to_owned()]).unwrap();
    let (certificate, key) = (identity.cert.pem(), identity.signing_key.serialize_pem());
    for (name, content) in [("certificate.pem", &*certificate), ("key.pem", &key), ("proxy-ca.pem", "proxy-ca.pem")] {
        fs::write(directory.path().join(name), content).unwrap();
    }
    let header = "public_address = '[::1]:443'\npublic_ca = 'proxy-ca.pem'\n\
                  [api_certificate]\ncertificate_file = 'certificate.pem'\nkey_file = 'key.pem'\nca = 'system'\n";
    let provision_nodes = |names: &[&str]| {
        provision(directory.path(), &(header.to_owned() + &describe_nodes(names)), &["north"]).map(drop)
    };
    provision_nodes(&["a", "b", "c"]).unwrap();
    let output = directory.path().join("output");
    // Only a new node needs the files of `[api_certificate]`.
    fs::write(directory.path().join("key.pem"), "").unwrap();
    provision_nodes(&["a", "b", "c"]).unwrap();
    let files = read_private_files(&output);
    assert!(provision_nodes(&["a", "b", "c", "d"]).unwrap_err().contains("[api_certificate] is invalid"));
    assert_eq!(read_private_files(&output), files);
    let connection = load_config::<SiteConfig>(output.join("sites/north.toml")).unwrap().connection;
    assert_eq!((connection.addresses, connection.connect_to_nodes), (vec!["[::1]:443".to_owned()], false));
    assert_eq!(fs::read(output.join("sites").join(connection.ca_file.unwrap())).unwrap(), b"proxy-ca.pem");
    assert_eq!(fs::read(output.join("nodes/a/api.pem")).unwrap(), certificate.as_bytes());
    assert_eq!(fs::read(output.join("nodes/a/api.key")).unwrap(), key.as_bytes());
    assert!(fs::read(output.join("nodes/a/peer.pem")).unwrap().starts_with(b"-----BEGIN CERTIFICATE"));
}

#[test]
fn existing_kits_follow_a_removed_or_system_public_ca() {
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join("proxy-ca.pem"), "proxy").unwrap();
    let sites_directory = directory.path().join("output/sites");
    let provision_authority = |public_ca: &str| {
        let description =
            format!("public_address = 'proxy.test:443'\n{public_ca}\n{}", describe_nodes(&["a", "b", "c"]));
        provision(directory.path(), &description, &["north"]).unwrap();
        let connection = load_config::<SiteConfig>(sites_directory.join("north.toml")).unwrap().connection;
        connection.ca_file.map(|path| fs::read_to_string(sites_directory.join(path)).unwrap())
    };
    let cluster_authority = provision_authority("");
    let proxy = ("public_ca = 'proxy-ca.pem'", Some("proxy"));
    let (system, removed) = (("public_ca = 'system'", None), ("", cluster_authority.as_deref()));
    for (public_ca, expected) in [proxy, removed, system, proxy, system, removed] {
        assert_eq!(provision_authority(public_ca).as_deref(), expected, "{public_ca:?}");
    }
}

#[test]
fn existing_files_connect_like_new_ones_after_a_change_of_api_certificate() {
    let public_address = "public_address = 'proxy.test:443'\n";
    let [file_header, system_header] =
        ["proxy.pem", "system"].map(|ca| format!("{public_address}public_ca = '{ca}'\n"));
    for header in ["", public_address, &file_header, &system_header] {
        let directory = tempfile::tempdir().unwrap();
        for name in ["proxy.pem", "api.pem"] {
            fs::write(directory.path().join(name), name).unwrap();
        }
        let (file, system) = (Some("api.pem"), Some("system"));
        for (index, ca) in [None, file, None, system, file, system, None].into_iter().enumerate() {
            let section =
                ca.map(|ca| format!("[api_certificate]\ncertificate_file = 'c'\nkey_file = 'k'\nca = '{ca}'\n"));
            let description = format!("{header}{}{}", section.unwrap_or_default(), describe_nodes(&["a", "b", "c"]));
            let mut deployment = provision(directory.path(), &description, &[]).unwrap();
            for (name, role) in [("north", Role::Site), ("alice", Role::Operator)] {
                let [existing, expected] = [name.to_owned(), format!("{name}-{index}")].map(|name| {
                    let path = deployment.get_credentials_path(&name, role);
                    deployment.create_accounts(&[name], role).unwrap();
                    let connection = load_config::<toml::Table>(&path).unwrap()["connection"].clone();
                    let ca_path = connection.get("ca_file").map(|file| path.with_file_name(file.as_str().unwrap()));
                    (connection, ca_path.map(|path| fs::read_to_string(path).unwrap()))
                });
                assert_eq!(existing, expected, "{name} after {description}");
            }
        }
    }
}

#[test]
fn invalid_descriptions_name_the_cause_and_change_nothing() {
    let directory = tempfile::tempdir().unwrap();
    let nodes = describe_nodes(&["a", "b", "c"]);
    provision(directory.path(), &nodes, &["north"]).unwrap();
    let files = read_private_files(&directory.path().join("output"));
    for (description, site_name, expected_text) in [
        (describe_nodes(&["a", "b"]), "north", "the node count is 2"),
        (describe_nodes(&["a", "b", "A"]), "north", "two nodes are named"),
        (nodes.replace("b.test:2", "a.test:1"), "north", "a.test:1 of node b is used twice"),
        (nodes.replace("b.test:2", "b.test"), "north", "line 9: address is \"b.test\""),
        (nodes.replace("b.test:2", "https://b.test:2"), "north", "expected host:port"),
        (nodes.replace("b.test:2", "b.test:3"), "north", "an address of node b has changed"),
        (nodes.replace("name = 'c'", "name = 'c'\nzone = 'x'"), "north", "node a has no zone"),
        (nodes.replace("name", "zone = 'x'\nname").replacen("'x'", "'X.'", 1), "north", "also spelled \"X.\""),
        (nodes.replace("name = 'c'", "name = 'c'\ncapacity = 2"), "north", "capacity is 2, expected 10 to 1000"),
        (format!("public_adress = 'x:1'\n{nodes}"), "north", "unknown field `public_adress`"),
        (format!("[settings]\nretained_rounds = 0\n{nodes}"), "north", "retained_rounds is 0"),
        (nodes.clone(), "operator", "conflicts with account \"operator\""),
        (nodes.clone(), "North", "conflicts with account \"north\""),
    ] {
        let message = provision(directory.path(), &description, &[site_name]).err().expect(expected_text);
        assert!(message.contains(expected_text), "{message}");
        assert_eq!(read_private_files(&directory.path().join("output")), files, "{expected_text}");
    }
}

#[test]
fn concurrent_writers_keep_each_others_accounts_and_do_not_block_a_reader() {
    let directory = tempfile::tempdir().unwrap();
    let output = directory.path().join("output");
    let mut first = provision(directory.path(), &describe_nodes(&["a", "b", "c"]), &[]).unwrap();
    let snapshot = Deployment::open(&output).unwrap();
    let second =
        std::thread::spawn(|| snapshot.lock().unwrap().create_accounts(&["south".into()], Role::Site).unwrap());
    first.create_accounts(&["north".into()], Role::Site).unwrap();
    drop(first);
    second.join().unwrap();
    let names =
        Vec::from_iter(Deployment::open(&output).unwrap().list_accounts().into_iter().map(|account| account.name));
    assert_eq!(names, ["auditor", "north", "operator", "south"]);
}

#[test]
fn settings_of_later_releases_are_kept_outside_the_inventory_file() {
    let directory = tempfile::tempdir().unwrap();
    let settings =
        "[settings]\nmax_staleness = 3\nbest_metric = 'min:loss'\ntraining_config = { policy = { rate = 1 } }\n";
    let deployment =
        provision(directory.path(), &format!("{settings}{}", describe_nodes(&["a", "b", "c"])), &[]).unwrap();
    let inventory: toml::Table = load_config(directory.path().join("output/authority/inventory.toml")).unwrap();
    let stored: Settings = inventory["description"]["settings"].clone().try_into().unwrap();
    assert_eq!((stored.max_staleness, stored.get_required_level()), (3, FeatureLevel::V2));
    assert_eq!(
        Deployment::open(&directory.path().join("output")).unwrap().get_description(),
        deployment.get_description()
    );
}

#[test]
fn certificate_that_provisioning_did_not_write_is_not_replaced() {
    let (directory, nodes) = (tempfile::tempdir().unwrap(), describe_nodes(&["a", "b", "c"]));
    let path = directory.path().join("output/ca.pem");
    fs::create_dir(path.parent().unwrap()).unwrap();
    fs::write(&path, "another authority").unwrap();
    assert!(provision(directory.path(), &nodes, &["north"]).err().unwrap().contains("ca.pem\" exists"));
    assert_eq!(fs::read_to_string(&path).unwrap(), "another authority");
    fs::remove_file(path).unwrap();
    provision(directory.path(), &nodes, &["north"]).unwrap();
}

#[test]
fn defaults_that_release_0_2_0_stored_are_replaced_and_an_explicit_factor_is_kept() {
    let stored_defaults = Settings::get_defaults(FeatureLevel::V2).restrict_to(FeatureLevel::V2);
    let stored_defaults = toml::to_string(&BTreeMap::from([("settings", stored_defaults)])).unwrap();
    for (settings, expected_factor) in [(&*stored_defaults, 30.0), ("[settings]\noutlier_rms_factor = 300.0\n", 300.0)]
    {
        let directory = tempfile::tempdir().unwrap();
        provision(directory.path(), &format!("{settings}{}", describe_nodes(&["a", "b", "c"])), &[]).unwrap();
        let deployment = Deployment::open(&directory.path().join("output")).unwrap();
        assert_eq!(deployment.get_description().settings.outlier_rms_factor, Some(expected_factor));
    }
}

#[test]
fn root_keeps_the_secrets_that_it_provisions_in_another_users_directory() {
    if !rustix::process::geteuid().is_root() {
        return eprintln!("skipped: the test needs root");
    }
    let directory = tempfile::tempdir().unwrap();
    let output = directory.path().join("output");
    fs::create_dir(&output).unwrap();
    chown(&output, Some(65534), None).unwrap();
    provision(directory.path(), &describe_nodes(&["a", "b", "c"]), &["north"]).unwrap();
    for path in ["admin.toml", "authority", "authority/inventory.toml", "nodes", "sites", "sites/north.toml"] {
        assert_eq!(output.join(path).metadata().unwrap().uid(), 0, "{path}");
    }
}
