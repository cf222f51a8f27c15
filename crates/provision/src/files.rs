//! File output. Every file is replaced atomically and durably, and only its owner can ever read it.

use std::fs::{self, DirBuilder, File};
use std::io::Write;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, fchown, lchown};
use std::path::Path;

use anyhow::{Context, Result};
use moefed_platform::file_system::get_parent_directory;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tempfile::NamedTempFile;

use crate::InputError;
use crate::deployment::get_authority_directory;

pub fn create_private_directory(path: &Path) -> Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(path).with_context(|| format!("cannot create {path:?}"))
}

pub fn read_input(path: &Path) -> Result<Vec<u8>> {
    Ok(fs::read(path).map_err(|error| InputError(format!("cannot read {path:?}: {error}")))?)
}

pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    serde_json::from_slice(&read_input(path)?).with_context(|| format!("invalid record {path:?}"))
}

/// Returns the owner and the group that a new entry of `directory` must get: its own if this process is root.
/// The owner of a deployment directory is that of its `authority`, so the secrets that root provisions stay root's.
fn get_inherited_owner(directory: &Path) -> Result<Option<(u32, u32)>> {
    let metadata = get_authority_directory(directory).metadata().or_else(|_| directory.metadata());
    let metadata = metadata.with_context(|| format!("cannot read {directory:?}"))?;
    Ok(Some((metadata.uid(), metadata.gid()))
        .filter(|(user_id, _)| *user_id != 0 && rustix::process::geteuid().is_root()))
}

/// Like [`create_private_directory`], but root gives each new directory to the owner of its parent.
pub fn create_inherited_directory(path: &Path) -> Result<()> {
    if path.try_exists()? {
        return Ok(());
    }
    let parent = get_parent_directory(path);
    create_inherited_directory(parent)?;
    create_private_directory(path)?;
    let Some((user_id, group_id)) = get_inherited_owner(parent)? else { return Ok(()) };
    lchown(path, Some(user_id), Some(group_id)).with_context(|| format!("cannot change the owner of {path:?}"))
}

/// Leaves a file that already has `content` untouched. Root gives the file to the owner of its directory, who could not
/// read it otherwise.
pub fn write_private_file(path: &Path, content: impl AsRef<[u8]>) -> Result<()> {
    let content = content.as_ref();
    if fs::read(path).is_ok_and(|existing| existing == content) {
        return Ok(());
    }
    let directory = get_parent_directory(path);
    create_inherited_directory(directory)?;
    let write = || -> Result<()> {
        let mut file = NamedTempFile::new_in(directory)?;
        if let Some((user_id, group_id)) = get_inherited_owner(directory)? {
            fchown(file.as_file(), Some(user_id), Some(group_id))?;
        }
        file.write_all(content)?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        Ok(File::open(directory)?.sync_all()?)
    };
    write().with_context(|| format!("cannot write {path:?}"))
}

/// Like [`write_private_file`] for a log. Concurrent calls lose nothing.
pub fn append_private_file(path: &Path, content: impl AsRef<[u8]>) -> Result<()> {
    let directory = get_parent_directory(path);
    create_inherited_directory(directory)?;
    let append = || -> Result<()> {
        let mut file = File::options().create(true).append(true).mode(0o600).open(path)?;
        if let Some((user_id, group_id)) = get_inherited_owner(directory)? {
            fchown(&file, Some(user_id), Some(group_id))?;
        }
        file.write_all(content.as_ref())?;
        file.sync_all()?;
        Ok(File::open(directory)?.sync_all()?)
    };
    append().with_context(|| format!("cannot write {path:?}"))
}

pub fn format_toml(comment: &str, value: &impl Serialize) -> Result<String> {
    Ok(format!("# {comment}\n{}", toml::to_string(value)?))
}

pub fn write_toml(path: &Path, comment: &str, value: &impl Serialize) -> Result<()> {
    write_private_file(path, format_toml(comment, value)?)
}
