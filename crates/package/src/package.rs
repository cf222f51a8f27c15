//! A validated set of files, its hash and its extraction.

use std::collections::BTreeMap;
use std::fs;
use std::io::Write;
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::Path;

use moefed_platform::file_system::get_parent_directory;
use moefed_platform::{FileSystem, OsFileSystem};
use moefed_protocol::package::MAX_PACKAGE_BYTES;
use moefed_protocol::{Hash, quote_excerpt};

use crate::archive::{count_archive_bytes, decode_archive, encode_archive};
use crate::error::ensure_valid;
use crate::requirements::list_requirements;
use crate::review::is_binary;
use crate::selection::read_selected_files;
use crate::{PackageError, Requirement, Result, SPEC_FILE, StudySpec};

pub const MAX_FILE_COUNT: usize = 4096;
/// The agent adds this file to the directory in which the command runs.
const KIT_FILE: &str = "site.toml";
/// The length of the name field of a tar header.
const MAX_PATH_BYTES: usize = 100;
const COMPILED_EXTENSIONS: [&str; 4] = ["pyc", "pyo", "pyd", "so"];
const MAX_PATH_DEPTH: usize = 8;

/// The contents of each file, by its relative path.
pub(crate) type Files = BTreeMap<String, Vec<u8>>;

#[derive(Clone, Debug, PartialEq)]
pub struct Package {
    files: Files,
    spec: StudySpec,
    requirements: Vec<Requirement>,
    hash: Hash,
}

/// A valid path is relative, cannot leave its directory, is not hidden and is safe to print.
pub(crate) fn validate_path(path: &str) -> Result<()> {
    let is_valid_component = |component: &str| {
        component.starts_with(|character: char| character.is_ascii_alphanumeric() || character == '_')
            && component.chars().all(|character| character.is_ascii_alphanumeric() || "-_.+=".contains(character))
    };
    ensure_valid!(
        path.len() <= MAX_PATH_BYTES
            && path.split('/').count() <= MAX_PATH_DEPTH
            && path.split('/').all(is_valid_component),
        "path {} must have at most {MAX_PATH_BYTES} characters and {MAX_PATH_DEPTH} components. Each consists of A-Z, \
         a-z, 0-9 and -_.+=, and begins with a letter, a digit or _",
        quote_excerpt(path)
    );
    Ok(())
}

/// Refuses code that a review cannot show, and that would run without any visible line that loads it. Python prefers
/// bytecode and extension modules to a source file, and some interpreters skip a NUL byte.
fn validate_reviewable(path: &str, contents: &[u8], spec: &StudySpec) -> Result<()> {
    let extension = path.rsplit_once('.').map_or("", |(_, extension)| extension);
    ensure_valid!(
        !COMPILED_EXTENSIONS.contains(&extension),
        "{path} is compiled code, which cannot be reviewed: package its source, or make it a locked dependency"
    );
    let is_in_command = spec.command.iter().any(|argument| argument.contains(path));
    ensure_valid!(
        !(is_binary(contents) && (extension == "py" || contents.starts_with(b"#!") || is_in_command)),
        "{path} is a script or part of the command, but has a NUL byte, so a review cannot show it"
    );
    Ok(())
}

pub(crate) fn validate_size(file_count: usize, byte_count: u64) -> Result<()> {
    ensure_valid!(
        file_count <= MAX_FILE_COUNT && byte_count <= MAX_PACKAGE_BYTES as u64,
        "the package exceeds the limit of {MAX_FILE_COUNT} files and {MAX_PACKAGE_BYTES} bytes"
    );
    Ok(())
}

impl Package {
    /// Reads `study.toml` in `directory`, and the files that it selects.
    pub fn read_directory(directory: &Path) -> Result<Self> {
        Self::from_files(read_selected_files(directory)?)
    }

    /// `archive` is untrusted.
    pub fn from_archive(archive: &[u8], expected_hash: Hash) -> Result<Self> {
        let package = Self::from_files(decode_archive(archive)?)?;
        ensure_valid!(package.hash == expected_hash, "the archive has hash {}, expected {expected_hash}", package.hash);
        Ok(package)
    }

    pub fn from_files(files: BTreeMap<String, Vec<u8>>) -> Result<Self> {
        validate_size(files.len(), count_archive_bytes(&files))?;
        for path in files.keys() {
            validate_path(path)?;
            ensure_valid!(
                !Path::new(path).starts_with(KIT_FILE),
                "{KIT_FILE} is reserved for the site's configuration"
            );
            let is_below_file = path.match_indices('/').any(|(offset, _)| files.contains_key(&path[..offset]));
            ensure_valid!(!is_below_file, "a directory of {path} is also a file of the package");
        }
        let get_file = |path: &str| {
            files.get(path).ok_or_else(|| PackageError::Invalid(format!("the package has no file {path}")))
        };
        let spec = StudySpec::parse(get_file(SPEC_FILE)?)?;
        files.iter().try_for_each(|(path, contents)| validate_reviewable(path, contents, &spec))?;
        ensure_valid!(
            files.keys().any(|path| spec.is_synthetic_file(path)),
            "the package has no file in synthetic_patients ({})",
            spec.synthetic_patients
        );
        let requirements = spec.dependencies.as_ref().map(|path| list_requirements(path, get_file(path)?));
        let requirements = requirements.transpose()?.unwrap_or_default();
        let listing = files.iter().map(|(path, contents)| format!("{}  {path}\n", Hash::compute(contents)));
        let hash = Hash::compute(listing.collect::<String>().as_bytes());
        Ok(Self { files, spec, requirements, hash })
    }

    /// The BLAKE3 hash of what `b3sum` prints for the files in the byte order of their paths. It depends on no time,
    /// owner, permission or archive format.
    pub fn get_hash(&self) -> Hash {
        self.hash
    }

    pub fn get_spec(&self) -> &StudySpec {
        &self.spec
    }

    pub fn get_files(&self) -> &BTreeMap<String, Vec<u8>> {
        &self.files
    }

    pub fn get_requirements(&self) -> &[Requirement] {
        &self.requirements
    }

    pub fn to_archive(&self) -> Vec<u8> {
        encode_archive(&self.files)
    }

    /// Creates `directory`, which must not exist, with the package's files. After a crash it is absent or complete. A
    /// file is executable if it begins with `#!`.
    pub fn extract(&self, directory: &Path) -> Result<()> {
        ensure_valid!(directory.symlink_metadata().is_err(), "{} already exists", directory.display());
        self.write_directory(directory).map_err(PackageError::wrap_io(directory))
    }

    fn write_directory(&self, directory: &Path) -> std::io::Result<()> {
        let parent = get_parent_directory(directory);
        OsFileSystem.create_directory(parent)?;
        // The new directory has no links, and no other user can add one.
        let permissions = fs::Permissions::from_mode(0o700);
        let temporary = tempfile::Builder::new().prefix(".extracting-").permissions(permissions).tempdir_in(parent)?;
        for (relative_path, contents) in &self.files {
            let path = temporary.path().join(relative_path);
            fs::create_dir_all(get_parent_directory(&path))?;
            let mode = if contents.starts_with(b"#!") { 0o755 } else { 0o644 };
            let mut file = fs::OpenOptions::new().write(true).create_new(true).mode(mode).open(&path)?;
            file.write_all(contents)?;
            file.sync_all()?;
        }
        for entry in walkdir::WalkDir::new(temporary.path()).into_iter().filter_entry(|it| it.file_type().is_dir()) {
            OsFileSystem.sync_directory(entry?.path())?;
        }
        fs::rename(temporary.path(), directory)?;
        let _ = temporary.keep();
        OsFileSystem.sync_directory(parent)
    }
}
