//! Verified reads. Each opens its segment, so file descriptors do not grow with the stored data.
//!
//! A blob whose read fails is damaged: it counts as absent, but its record stays until it is replaced or removed,
//! because the error may be transient and the record may be the last copy.

use std::cmp::max_by_key;
use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use moefed_platform::OpenMode;
use moefed_platform::process::run_blocking;

use crate::SharedState;
use crate::key::{BlobClass, BlobKey};
use crate::locations::Location;
use crate::segment::{check_record, read_payload};

const ENFILE: i32 = 23;
const EMFILE: i32 = 24;

fn is_resource_exhausted(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::OutOfMemory || matches!(error.raw_os_error(), Some(ENFILE | EMFILE))
}

impl SharedState {
    pub async fn read_blob(self: &Arc<Self>, key: BlobKey) -> Option<(Location, Bytes)> {
        self.index.lock().get_location(&key)?;
        let state = self.clone();
        // A chunk is rarely read twice. Weights are read repeatedly.
        run_blocking(move || state.read_current_copy(key, key.get_class() == BlobClass::Chunk)).await
    }

    pub async fn read_blobs(self: &Arc<Self>, keys: Vec<BlobKey>) -> Vec<Option<Bytes>> {
        let state = self.clone();
        let read_blob = move |key: BlobKey| {
            state.index.lock().get_location(&key)?;
            state.read_current_copy(key, key.get_class() == BlobClass::Chunk).map(|(_, data)| data)
        };
        run_blocking(move || keys.into_iter().map(read_blob).collect()).await
    }

    /// Bypasses the page cache, and also reads a damaged blob.
    pub async fn verify_blob(self: &Arc<Self>, key: BlobKey) -> Option<usize> {
        let state = self.clone();
        run_blocking(move || state.read_current_copy(key, true).map(|(_, data)| data.len())).await
    }

    pub async fn probe_blobs(self: &Arc<Self>, keys: Vec<BlobKey>) -> Vec<bool> {
        let state = self.clone();
        run_blocking(move || {
            let locations = Vec::from_iter(keys.iter().map(|key| state.index.lock().get_location(key)));
            let mut last_extents = BTreeMap::new();
            for Location { segment, extent } in locations.iter().flatten() {
                let last_extent = last_extents.entry(*segment).or_insert(extent);
                *last_extent = max_by_key(*last_extent, extent, |extent| extent.offset);
            }
            last_extents.retain(|segment, extent| {
                let file = state.file_system.open_direct(&segment.get_path(&state.directory), OpenMode::ReadOnly);
                file.is_ok_and(|file| check_record(&*file, segment.salt, extent).is_ok())
            });
            let is_present = |(key, location): (BlobKey, &Option<Location>)| {
                location.is_some_and(|location| {
                    last_extents.contains_key(&location.segment) || state.read_current_copy(key, true).is_some()
                })
            };
            keys.into_iter().zip(&locations).map(is_present).collect()
        })
        .await
    }

    fn read_current_copy(&self, key: BlobKey, is_direct: bool) -> Option<(Location, Bytes)> {
        loop {
            let location = self.index.lock().find_record(&key)?;
            let path = location.segment.get_path(&self.directory);
            let file = match is_direct {
                true => self.file_system.open_direct(&path, OpenMode::ReadOnly),
                false => self.file_system.open(&path, OpenMode::ReadOnly),
            };
            let error = match file.map(|file| read_payload(&*file, &location.extent)) {
                Ok(Ok(data)) => {
                    self.index.lock().mark_intact(key, location);
                    return Some((location, data));
                }
                // Running out of file descriptors or memory says nothing about the blob.
                Err(error) if is_resource_exhausted(&error) => {
                    tracing::warn!(%error, path = %path.display(), "cannot open a segment");
                    return None;
                }
                Ok(Err(error)) => error,
                Err(error) => error.into(),
            };
            let mut index = self.index.lock();
            // Otherwise the blob was moved or removed during the read.
            if index.find_record(&key) == Some(location) {
                if index.mark_damaged(key, error.may_be_transient()) {
                    tracing::warn!(%error, ?key, path = %path.display(), "a blob is corrupt or unreadable");
                }
                return None;
            }
        }
    }
}
