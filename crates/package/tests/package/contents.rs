//! Which files a directory contributes, and what its hash depends on.

use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::time::SystemTime;

use moefed_package::Package;
use moefed_protocol::Hash;
use moefed_protocol::package::MAX_PACKAGE_BYTES;

use crate::fixtures::{SPEC, build_files, write_directory};

fn read_package(changes: &[(&str, &[u8])]) -> Result<Package, String> {
    Package::read_directory(write_directory(build_files(changes)).path()).map_err(|error| error.to_string())
}

fn read_with_requirements(text: &str) -> Result<Package, String> {
    let text = text.replace("HASH", &format!("--hash=sha256:{}", "ab".repeat(32)));
    let spec = format!("{SPEC}dependencies = 'requirements.txt'");
    read_package(&[("study.toml", spec.as_bytes()), ("requirements.txt", text.as_bytes())])
}

#[test]
fn hash_is_that_of_the_listing_and_ignores_times_and_permissions() {
    let directory = write_directory(build_files(&[]));
    let package = Package::read_directory(directory.path()).unwrap();
    let [spec, patients, script] = [SPEC, "a,1\n", "print(1)\n"].map(|text| Hash::compute(text.as_bytes()));
    let listing = format!("{spec}  study.toml\n{patients}  synthetic/patients.csv\n{script}  train.py\n");
    assert_eq!(package.get_hash(), Hash::compute(listing.as_bytes()));

    let script = fs::File::open(directory.path().join("train.py")).unwrap();
    script.set_modified(SystemTime::UNIX_EPOCH).unwrap();
    script.set_permissions(fs::Permissions::from_mode(0o700)).unwrap();
    assert_eq!(Package::read_directory(directory.path()).unwrap().to_archive(), package.to_archive());
    for change in [("train.py", &b"print(2)\n"[..]), ("empty.py", b""), ("synthetic/patients.csv", b"a,2\n")] {
        assert_ne!(read_package(&[change]).unwrap().get_hash(), package.get_hash());
    }
}

#[test]
fn only_selected_files_are_packaged() {
    let unselected_paths = [
        ".git/hooks/commit.py",
        ".secret.py",
        "env/pyvenv.cfg",
        "env/lib/module.py",
        "conda/conda-meta/history",
        "conda/module.py",
        "moefed-runs/first/train.py",
        "extracted/study.toml",
        "extracted/train.py",
        "synthetic/__pycache__/module.pyc",
        "synthetic-notes.csv",
        "patients.csv",
        "admin.toml",
        "model.safetensors",
    ];
    let changes = Vec::from_iter(unselected_paths.iter().chain(&["layers/moe.py"]).map(|path| (*path, &b"x"[..])));
    let package = read_package(&changes).unwrap();
    let paths = Vec::from_iter(package.get_files().keys());
    assert_eq!(paths, ["layers/moe.py", "study.toml", "synthetic/patients.csv", "train.py"]);
}

#[test]
fn tokens_and_keys_are_refused_without_being_quoted() {
    let digits = "0123abcd".repeat(8);
    let secrets =
        [format!("moefed_{digits}"), format!("moefed_reviewer_key_{digits}"), "-----BEGIN EC PRIVATE KEY-----".into()];
    for secret in secrets {
        let message = read_package(&[("settings.py", format!("token = '{secret}'").as_bytes())]).unwrap_err();
        assert!(message.starts_with("settings.py contains a token") && !message.contains(&secret), "{message}");
    }
}

#[test]
fn link_and_oversized_file_are_refused() {
    let directory = write_directory(build_files(&[("patients.csv", b"real")]));
    let path = directory.path().join("synthetic/more.csv");
    symlink("../patients.csv", &path).unwrap();
    assert!(Package::read_directory(directory.path()).unwrap_err().to_string().contains("is a link"));
    fs::remove_file(&path).unwrap();
    fs::File::create(&path).unwrap().set_len(MAX_PACKAGE_BYTES as u64).unwrap();
    assert!(Package::read_directory(directory.path()).unwrap_err().to_string().contains("exceeds the limit"));
}

#[test]
fn invalid_spec_names_its_key() {
    let cases = [
        (format!("{SPEC}epsilom = 1"), "unknown field `epsilom`"),
        (format!("{SPEC}[model]\npath = 'm'\nprest = 'x'"), "unknown field `prest`"),
        (format!("{SPEC}format = 2"), "format is 2"),
        (format!("{SPEC}python = '/bin/sh'"), "python is"),
        (format!("{SPEC}files = ['*.yaml']"), "selects no file"),
        (format!("{SPEC}dependencies = 'missing.txt'"), "no file missing.txt"),
        (format!("{SPEC}dependencies = '../requirements.txt'"), "path \"../requirements.txt\""),
        (SPEC.replace("= 4", "= nan"), "epsilon is NaN"),
        (SPEC.replace("= 4", "= 0"), "epsilon is 0"),
        (SPEC.replace("\"notes\"", "\"/data\""), "dataset name"),
        (SPEC.replace("\"synthetic\"", "\"other\""), "no file in synthetic_patients"),
        (SPEC.replace("\"python\", ", "\"--bind\", "), "command must"),
    ];
    for (spec, expected) in cases {
        let message = read_package(&[("study.toml", spec.as_bytes())]).unwrap_err();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn locked_requirements_are_parsed() {
    let text = "# uv pip compile --generate-hashes\r\nnumpy==2.1.0 \\\r\n    HASH \\\n    HASH\n    # via torch\n\n\
                torch[opt-einsum]==2.5.1+cpu ; sys_platform == 'linux' and python_version >= \"3.10\" HASH # note\n";
    let package = read_with_requirements(text).unwrap();
    let pins = Vec::from_iter(package.get_requirements().iter().map(|it| (it.name.as_str(), it.version.as_str())));
    assert_eq!(pins, [("numpy", "2.1.0"), ("torch", "2.5.1+cpu")]);
    assert_eq!(package.get_requirements()[0].line.split_whitespace().count(), 3);
}

#[test]
fn unlocked_requirements_are_refused() {
    let texts = [
        "numpy",
        "numpy==2.1.0",
        "numpy>=2 HASH",
        "numpy==2.* HASH",
        "numpy==2.1.0 --hash=md5:ab",
        "numpy @ https://index.invalid/numpy.whl HASH",
        "numpy==2.1.0 HASH --index-url https://index.invalid",
        "numpy==2.1.0 ; os_name == ' --no-binary x' HASH",
        "numpy==${VERSION} HASH",
        "--extra-index-url https://index.invalid",
        "-r other.txt",
        "-e .",
        "# comment\r-e .",
        "# comment\u{2028}-e .",
        "# comment \\\n-e .",
    ];
    for text in texts {
        assert!(read_with_requirements(text).unwrap_err().starts_with("requirements.txt "), "{text}");
    }
}

#[test]
fn extraction_gives_the_same_package_and_needs_a_new_directory() {
    let package = read_package(&[("tools/run.py", b"#!/usr/bin/env python\n")]).unwrap();
    let decoded = Package::from_archive(&package.to_archive(), package.get_hash()).unwrap();
    let parent = tempfile::tempdir().unwrap();
    let directory = parent.path().join("code");
    decoded.extract(&directory).unwrap();
    assert_eq!(Package::read_directory(&directory).unwrap(), package);
    let is_executable = |path| directory.join(path).metadata().unwrap().permissions().mode() & 0o100 != 0;
    assert!(is_executable("tools/run.py") && !is_executable("train.py"));
    symlink(parent.path().join("target"), parent.path().join("link")).unwrap();
    for name in ["code", "link"] {
        assert!(package.extract(&parent.path().join(name)).unwrap_err().to_string().contains("already exists"));
    }
    assert_eq!(parent.path().read_dir().unwrap().count(), 2);
}
