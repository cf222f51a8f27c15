//! The location of a directory's description, by which a renewal detects that the inventory's copy is outdated.

use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;
use std::path::{Component, Path, PathBuf};

use anyhow::Result;
use moefed_platform::file_system::get_parent_directory;

use crate::deployment::get_authority_directory;
use crate::files::{read_input, write_private_file};
use crate::{Description, LockedDeployment, ensure_input};

/// Holds a path relative to the deployment directory, so that a copy of the directory finds its own description.
const DESCRIPTION_PATH_FILE: &str = "description-path";
/// Applies to a directory of release 0.3.0 or earlier, which has no [`DESCRIPTION_PATH_FILE`].
const DEFAULT_DESCRIPTION_PATH: &str = "cluster.toml";

impl LockedDeployment {
    pub fn record_description_path(&self, path: &Path) -> Result<()> {
        let (directory, parent) = (self.directory.canonicalize()?, get_parent_directory(path).canonicalize()?);
        let common_count = directory.iter().zip(&parent).take_while(|(left, right)| left == right).count();
        let mut relative_path = PathBuf::from_iter(directory.iter().skip(common_count).map(|_| Component::ParentDir));
        relative_path.extend(parent.iter().skip(common_count).chain(path.file_name()));
        let record_path = get_authority_directory(&self.directory).join(DESCRIPTION_PATH_FILE);
        write_private_file(&record_path, relative_path.into_os_string().into_vec())
    }

    /// Returns whether [`DEFAULT_DESCRIPTION_PATH`] describes a node of this cluster. It may be an unrelated file.
    fn has_default_description(&self) -> bool {
        let Ok(description) = Description::load(&self.directory.join(DEFAULT_DESCRIPTION_PATH)) else { return false };
        description.nodes.iter().any(|node| {
            let known_node = self.inventory.nodes.get(&node.name);
            known_node.is_some_and(|known_node| known_node.peer_address == node.peer_address.to_string())
        })
    }

    /// Fails if the description, where it still exists, requires other certificates than the inventory's copy of it.
    pub fn check_certificate_inputs(&self) -> Result<()> {
        let record_path = get_authority_directory(&self.directory).join(DESCRIPTION_PATH_FILE);
        let path = self.directory.join(match record_path.try_exists()? {
            true => OsString::from_vec(read_input(&record_path)?),
            false if self.has_default_description() => DEFAULT_DESCRIPTION_PATH.into(),
            false => return Ok(()),
        });
        if !path.try_exists()? {
            return Ok(());
        }
        let list_files = |description: &Description| {
            let external = description.api_certificate.as_ref()?;
            Some([&external.certificate_file, &external.key_file].map(|path| path.canonicalize().ok()))
        };
        let (current, provisioned) = (Description::load(&path)?, self.get_description());
        for (key, is_unchanged) in [
            ("public_address", current.public_address == provisioned.public_address),
            ("the location of the files of [api_certificate]", list_files(&current) == list_files(provisioned)),
        ] {
            ensure_input!(
                is_unchanged,
                "{key} has changed since the directory was provisioned: first run `moefed cluster provision \
                 --description {} --output-directory {}`",
                path.display(),
                self.directory.display()
            );
        }
        Ok(())
    }
}
