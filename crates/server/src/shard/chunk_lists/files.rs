//! The copies of this node's chunk lists on its disk, one file for each submission.
//!
//! Other nodes and the site have the same entries, so an error costs only this copy, and no request waits for a write.

use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use moefed_platform::process::run_blocking;
use moefed_platform::{FileSystem, OpenMode};
use moefed_protocol::{ChunkInfo, SubmissionId};
use moefed_record::{decode_record, encode_record};

const FORMAT_VERSION: u32 = 1;

/// Some chunks of one manifest, in stripe order.
pub(super) type ChunkList = Arc<[ChunkInfo]>;

#[derive(Clone)]
pub(super) struct ListFiles {
    pub file_system: Arc<dyn FileSystem>,
    pub directory: PathBuf,
}

impl ListFiles {
    /// A damaged file yields an empty list, so that it is replaced or deleted like any other.
    pub async fn read_lists(&self) -> BTreeMap<SubmissionId, ChunkList> {
        let Self { file_system, directory } = self.clone();
        run_blocking(move || {
            let read_list = |name: String| {
                let (id, encoded) = (name.parse().ok()?, file_system.read_file(&directory.join(name)));
                let stored = decode_record::<(SubmissionId, ChunkList)>(FORMAT_VERSION, &encoded.unwrap_or_default());
                Some((id, stored.ok().filter(|(stored_id, _)| *stored_id == id).map(|it| it.1).unwrap_or_default()))
            };
            file_system.list_directory(&directory).unwrap_or_default().into_iter().filter_map(read_list).collect()
        })
        .await
    }

    /// Writes each list durably, and deletes the file of each `None`.
    pub async fn write_changes(&self, changes: Vec<(SubmissionId, Option<ChunkList>)>) {
        let files = self.clone();
        let write = move || {
            files.file_system.create_directory(&files.directory)?;
            let results = Vec::from_iter(changes.into_iter().map(|(id, list)| files.write_change(id, list)));
            files.file_system.sync_directory(&files.directory).and(results.into_iter().collect())
        };
        if let Err::<(), _>(error) = run_blocking(write).await {
            tracing::debug!(%error, directory = ?self.directory, "cannot update the chunk lists");
        }
    }

    fn write_change(&self, id: SubmissionId, list: Option<ChunkList>) -> io::Result<()> {
        let path = self.directory.join(id.to_string());
        let Some(list) = list else { return self.file_system.remove_file(&path) };
        let file = self.file_system.open(&path, OpenMode::Create)?;
        file.write_all_at(&encode_record(FORMAT_VERSION, &(id, list)), 0)?;
        file.sync()
    }
}
