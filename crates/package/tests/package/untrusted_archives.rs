//! Archives that `moefed study publish` would never create.

use moefed_package::{MAX_FILE_COUNT, Package};
use moefed_protocol::package::MAX_PACKAGE_BYTES;
use rand::{Rng, SeedableRng};
use tar::{EntryType, Header};

use crate::fixtures::{build_files, build_package};

/// Returns the error for a valid archive with one more, empty entry.
fn decode_with_entry(path: &str, entry_type: EntryType) -> String {
    let package = build_package("");
    let mut header = Header::new_ustar();
    header.as_old_mut().name[..path.len()].copy_from_slice(path.as_bytes());
    header.set_entry_type(entry_type);
    header.set_size(0);
    header.set_cksum();
    let archive = [header.as_bytes(), &package.to_archive()[..]].concat();
    Package::from_archive(&archive, package.get_hash()).unwrap_err().to_string()
}

#[test]
fn path_that_is_not_plain_and_relative_is_refused() {
    for path in ["../a.py", "/tmp/a.py", "a/../../a.py", "a//b", "a/", "./a", ".bashrc", "a\\b", "-a", "a\n", "\x1b[2J"]
    {
        let message = decode_with_entry(path, EntryType::Regular);
        assert!(message.starts_with("path ") && !message.contains(['\x1b', '\n']), "{message}");
    }
    assert!(decode_with_entry("train.py/a", EntryType::Regular).contains("also a file"));
    assert!(decode_with_entry("train.py", EntryType::Regular).contains("repeated"));
    assert!(decode_with_entry("site.toml", EntryType::Regular).contains("reserved"));
    assert!(decode_with_entry("added.py", EntryType::Regular).contains("the archive has hash"));
}

#[test]
fn code_that_a_review_cannot_show_is_refused() {
    for path in ["__pycache__/train.cpython-311.pyc", "json.pyc", "train.so", "train.cpython-311-x86_64-linux-gnu.so"] {
        assert!(decode_with_entry(path, EntryType::Regular).contains("compiled code"), "{path}");
    }
    let spec = crate::fixtures::SPEC.replace("train.py", "./app.zip");
    for (path, contents) in [("model.py", &b"#\0\nleak()"[..]), ("run", b"#!/bin/sh\n\0"), ("app.zip", b"PK\0")] {
        let error = Package::from_files(build_files(&[("study.toml", spec.as_bytes()), (path, contents)])).unwrap_err();
        assert!(error.to_string().contains("NUL byte"), "{error}");
    }
}

#[test]
fn entry_that_is_not_a_regular_file_is_refused() {
    use EntryType::*;
    for entry_type in [Link, Symlink, Char, Fifo, Directory, GNULongName, GNUSparse, XHeader] {
        assert!(decode_with_entry("added.py", entry_type).contains("not a regular file"), "{entry_type:?}");
    }
}

#[test]
fn limits_on_bytes_and_files_apply() {
    let package = build_package("");
    let mut archive = package.to_archive();
    archive.resize(MAX_PACKAGE_BYTES + 1, 0);
    assert!(Package::from_archive(&archive, package.get_hash()).unwrap_err().to_string().contains("exceeds"));
    let mut files = build_files(&[]);
    files.extend((0..MAX_FILE_COUNT).map(|index| (format!("{index}.py"), Vec::new())));
    assert!(Package::from_files(files).unwrap_err().to_string().contains("exceeds"));
}

#[test]
fn longest_path_survives_the_archive() {
    let package = Package::from_files(build_files(&[(&"a".repeat(100), b"x")])).unwrap();
    assert_eq!(Package::from_archive(&package.to_archive(), package.get_hash()).unwrap(), package);
}

#[test]
fn mutated_archive_gives_the_same_package_or_an_error() {
    let (package, mut random) = (build_package("print(1)\n"), rand::rngs::StdRng::seed_from_u64(1));
    let mut error_count = 0;
    for _ in 0..2000 {
        let mut archive = package.to_archive();
        let offset = random.random_range(0..archive.len());
        archive[offset] = random.random();
        archive.truncate(random.random_range(0..4 * archive.len()));
        match Package::from_archive(&archive, package.get_hash()) {
            Ok(decoded) => assert_eq!(decoded, package),
            Err(_) => error_count += 1,
        }
    }
    assert!(error_count > 500, "{error_count}");
}
