//! File output. Every file is replaced atomically and durably, and only its owner can ever read it.

use std::fs::{self, DirBuilder, File};
use std::io::Write;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use anyhow::{Context, Result};
use moefed_platform::file_system::get_parent_directory;
use serde::Serialize;
use tempfile::NamedTempFile;

use crate::InputError;

pub fn create_private_directory(path: &Path) -> Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(path).with_context(|| format!("cannot create {path:?}"))
}

pub fn read_input(path: &Path) -> Result<Vec<u8>> {
    Ok(fs::read(path).map_err(|error| InputError(format!("cannot read {path:?}: {error}")))?)
}

/// Leaves a file that already has `content` untouched.
pub fn write_private_file(path: &Path, content: impl AsRef<[u8]>) -> Result<()> {
    let content = content.as_ref();
    if fs::read(path).is_ok_and(|existing| existing == content) {
        return Ok(());
    }
    let directory = get_parent_directory(path);
    create_private_directory(directory)?;
    let write = || -> Result<()> {
        let mut file = NamedTempFile::new_in(directory)?;
        file.write_all(content)?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        Ok(File::open(directory)?.sync_all()?)
    };
    write().with_context(|| format!("cannot write {path:?}"))
}

pub fn write_toml(path: &Path, comment: &str, value: &impl Serialize) -> Result<()> {
    write_private_file(path, format!("# {comment}\n{}", toml::to_string(value)?))
}
