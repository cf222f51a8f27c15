//! The operating system's file system.

use std::io::ErrorKind;
use std::os::unix::fs::PermissionsExt;

use moefed_platform::{FileSystem, OpenMode, OsFileSystem};

#[test]
fn files_are_private_and_replaced_atomically() {
    let root = tempfile::tempdir().unwrap();
    let directory = root.path().join("nested/state");
    let path = directory.join("record");
    OsFileSystem.create_directory(&directory).unwrap();
    assert_eq!(OsFileSystem.open(&path, OpenMode::Existing).err().unwrap().kind(), ErrorKind::NotFound);
    OsFileSystem.write_file_atomically(&path, b"first contents").unwrap();
    OsFileSystem.write_file_atomically(&path, b"second").unwrap();
    assert_eq!(OsFileSystem.read_file(&path).unwrap(), b"second");
    assert_eq!(OsFileSystem.list_directory(&directory).unwrap(), ["record"]);
    assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    assert_eq!(directory.metadata().unwrap().permissions().mode() & 0o777, 0o700);
}

#[test]
fn lock_is_exclusive_until_dropped() {
    let root = tempfile::tempdir().unwrap();
    let path = root.path().join("lock");
    let lock = OsFileSystem.lock_file(&path).unwrap();
    assert_eq!(OsFileSystem.lock_file(&path).err().unwrap().kind(), ErrorKind::WouldBlock);
    drop(lock);
    OsFileSystem.lock_file(&path).unwrap();
}
