use std::collections::BTreeMap;
use std::path::Path;

use moefed_package::Package;
use moefed_protocol::config::SiteConfig;

pub const SPEC: &str = r#"command = ["python", "train.py"]
dataset = "notes"
synthetic_patients = "synthetic"
epsilon = 4
"#;

/// Returns the files of a minimal package, with `changes` added or replaced.
pub fn build_files(changes: &[(&str, &[u8])]) -> BTreeMap<String, Vec<u8>> {
    let files = [("study.toml", SPEC.as_bytes()), ("train.py", b"print(1)\n"), ("synthetic/patients.csv", b"a,1\n")];
    files.iter().chain(changes).map(|(path, contents)| (path.to_string(), contents.to_vec())).collect()
}

pub fn build_package(script: &str) -> Package {
    Package::from_files(build_files(&[("train.py", script.as_bytes())])).unwrap()
}

pub fn write_directory(files: BTreeMap<String, Vec<u8>>) -> tempfile::TempDir {
    let directory = tempfile::tempdir().unwrap();
    for (path, contents) in files {
        let path = directory.path().join(path);
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::fs::write(path, contents).unwrap();
    }
    directory
}

/// `sections` is appended to the kit.
pub fn build_kit(state_directory: &Path, sections: &str) -> SiteConfig {
    toml::from_str(&format!(
        "format = 1\ncluster_id = 'cluster'\nsite = 'north'\ntoken = 'token'\nstate_directory = {state_directory:?}\n\
         [connection]\naddresses = ['node:1']\n{sections}"
    ))
    .unwrap()
}
