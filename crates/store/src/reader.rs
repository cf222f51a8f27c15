//! Verified reads. Each opens its segment, so file descriptors do not grow with the stored data.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use moefed_platform::OpenMode;
use moefed_platform::process::run_blocking;

use crate::SharedState;
use crate::index::Location;
use crate::key::{BlobClass, BlobKey};
use crate::segment::read_payload;

impl SharedState {
    pub async fn read_blob(self: &Arc<Self>, key: BlobKey) -> Option<(Location, Bytes)> {
        self.index.lock().get_location(&key)?;
        let state = self.clone();
        run_blocking(move || state.read_current_copy(key)).await
    }

    fn read_current_copy(&self, key: BlobKey) -> Option<(Location, Bytes)> {
        loop {
            let location = self.index.lock().get_location(&key)?;
            let path = location.segment.get_path(&self.directory);
            // A chunk is rarely read twice, and the scrubber must see the disk. Weights are read repeatedly.
            let file = match key.get_class() {
                BlobClass::Chunk => self.file_system.open_direct(&path, OpenMode::Existing),
                BlobClass::Weights | BlobClass::Download => self.file_system.open(&path, OpenMode::Existing),
            };
            let error = match file.map(|file| read_payload(&*file, &location.extent)) {
                Ok(Ok(data)) => return Some((location, data)),
                // Running out of file descriptors or memory says nothing about the blob.
                Err(error) if error.kind() != io::ErrorKind::NotFound => {
                    tracing::warn!(%error, path = %path.display(), "cannot open a segment");
                    return None;
                }
                Ok(Err(error)) | Err(error) => error,
            };
            let mut index = self.index.lock();
            // Otherwise the blob was moved or removed during the read.
            if index.get_location(&key) == Some(location) {
                index.remove_blob(&key);
                self.corrupt_blob_count.fetch_add(1, Ordering::Relaxed);
                tracing::warn!(%error, ?key, path = %path.display(), "dropping a corrupt blob");
            }
        }
    }
}
