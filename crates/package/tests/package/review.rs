use moefed_package::{ChangeKind, Package, compare_packages, escape_text};

use crate::fixtures::{build_files, build_package};

#[test]
fn comparison_lists_every_file_with_its_change() {
    let previous = Package::from_files(build_files(&[("old.py", b"gone\n")])).unwrap();
    let current = Package::from_files(build_files(&[("train.py", b"print(2)\n"), ("new.bin", b"\0\x01")])).unwrap();
    let changes = compare_packages(Some(&previous), &current);
    let rows = Vec::from_iter(changes.iter().map(|it| (it.path.as_str(), it.change, it.is_binary, it.diff.as_str())));
    let expected = [
        ("new.bin", ChangeKind::Added, true, ""),
        ("old.py", ChangeKind::Removed, false, "--- a/old.py\n+++ b/old.py\n@@ -1 +0,0 @@\n-gone\n"),
        ("study.toml", ChangeKind::Unchanged, false, ""),
        ("synthetic/patients.csv", ChangeKind::Unchanged, false, ""),
        ("train.py", ChangeKind::Changed, false, "--- a/train.py\n+++ b/train.py\n@@ -1 +1 @@\n-print(1)\n+print(2)\n"),
    ];
    assert_eq!(rows, expected);
    assert!(compare_packages(None, &current).iter().all(|it| it.change == ChangeKind::Added));
}

#[test]
fn code_cannot_hide_behind_control_or_invisible_characters() {
    assert_eq!(
        escape_text("leak()\r\x1b[2K# \u{202e}\u{3164}а\t\"\n".as_bytes()),
        "leak()\\r\\u{1b}[2K# \\u{202e}\\u{3164}\\u{430}\t\"\n"
    );
    let package = Package::from_files(build_files(&[("train.py", b"# \xe9\nleak()")])).unwrap();
    assert!(compare_packages(None, &package)[2].diff.ends_with("+# \\xe9\n+leak()\n"));
    // The second comment ends at its carriage return, although both have the same escaped text.
    let changes = compare_packages(Some(&build_package("# \\rleak()\n")), &build_package("# \rleak()\n"));
    assert!(changes[2].diff.ends_with("-# \\rleak()\n+# \\rleak()\n"), "{}", changes[2].diff);
}
