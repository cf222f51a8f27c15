//! Writes stripes, in any order and from any thread, into one safetensors file.
//!
//! The destination changes only in [`CheckpointWriter::finish`], by an atomic rename of a complete, synced file.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{File, Permissions};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use half::vec::HalfFloatVecExt;
use half::{bf16, f16};
use moefed_protocol::layout::Slice;
use moefed_protocol::{Dtype, ExpertIndex, Group, ModelLayout, StripeIndex, TensorRole};
use serde_json::json;
use tempfile::NamedTempFile;

use crate::error::{CheckpointError, Result};
use crate::parts::{TensorPart, list_group_parts};
use crate::reader::Checkpoint;
use crate::ties::{ALIAS_KEY_PREFIX, iterate_ties};

const TEMPORARY_FILE_PREFIX: &str = ".moefed-export-";
/// Marks the temporary files that their writer locks. Releases before 0.3.1 lock none.
const LOCKED_FILE_SUFFIX: &str = ".locked";
/// A temporary file without [`LOCKED_FILE_SUFFIX`] counts as abandoned this long after its last write.
const UNLOCKED_FILE_TIMEOUT: Duration = Duration::from_secs(24 * 3600);
const MAX_SYMBOLIC_LINK_COUNT: usize = 40;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[cfg_attr(feature = "clap", derive(clap::ValueEnum))]
pub enum ExportDtype {
    /// The dtypes of the imported checkpoint
    #[default]
    Original,
    /// The f32 master weights of merged tensors, without rounding
    F32,
    /// Like `Original`, with statistics as f32, because their deltas are added to the unrounded values
    #[cfg_attr(feature = "clap", value(skip))]
    ExactStatistics,
}

#[derive(Clone, Debug, Default)]
pub struct ExportOptions {
    /// The experts to write; all if `None`. The gate and the frozen and local tensors are always written.
    pub experts: Option<BTreeSet<ExpertIndex>>,
    pub dtype: ExportDtype,
}

/// The position of a tensor part in the file's data section.
struct Region {
    dtype: Dtype,
    /// One for the part, and one for each of its aliases.
    offsets: Vec<u64>,
    length: u64,
}

/// Keyed by tensor index and row.
type Regions = BTreeMap<(usize, Option<u64>), Region>;

pub struct CheckpointWriter {
    path: PathBuf,
    file: NamedTempFile,
    layout: ModelLayout,
    data_offset: u64,
    regions: Regions,
    /// Has an entry for each stripe that the file needs.
    is_written: BTreeMap<StripeIndex, AtomicBool>,
}

impl CheckpointWriter {
    pub fn create(path: impl AsRef<Path>, layout: &ModelLayout, options: ExportOptions) -> Result<Self> {
        let path = &resolve_symbolic_links(path.as_ref());
        let is_complete = options.experts.is_none();
        let experts = options.experts.unwrap_or_else(|| layout.iterate_experts().collect());
        if let Some(expert) = experts.last() {
            layout.check_expert(*expert).map_err(|error| CheckpointError::InvalidExport(error.message))?;
        }
        if path.is_dir() {
            return Err(CheckpointError::invalid_file(path, "the output is a directory, expected a file name"));
        }
        if path.is_symlink() || (path.exists() && !path.is_file()) {
            return Err(CheckpointError::invalid_file(path, "the output exists and is not a regular file"));
        }
        remove_abandoned_files(get_directory(path));
        let (header, regions) = build_header(layout, list_exported_parts(layout, &experts, is_complete), options.dtype);
        let file = create_temporary_file(path)?;
        file.as_file().write_all_at(&header, 0).map_err(CheckpointError::from_write(path))?;
        let stripes = layout.list_submission_stripes(experts).into_iter();
        let stripes = stripes.chain(layout.iterate_group_stripes(Group::Frozen));
        Ok(Self {
            path: path.to_owned(),
            file,
            layout: layout.clone(),
            data_offset: header.len() as u64,
            regions,
            is_written: stripes.map(|stripe| (stripe, AtomicBool::new(false))).collect(),
        })
    }

    /// Returns the stripes that must be written before [`Self::finish`].
    pub fn list_stripes(&self) -> Vec<StripeIndex> {
        self.is_written.keys().copied().collect()
    }

    /// `values` must have the stripe's `parameter_count`.
    pub fn write_stripe(&self, stripe_index: StripeIndex, values: &[f32]) -> Result<()> {
        let is_written = self.is_written.get(&stripe_index).ok_or_else(|| {
            CheckpointError::InvalidExport(format!("stripe {stripe_index} belongs to no requested expert"))
        })?;
        let stripe = self.layout.get_stripe(stripe_index);
        assert_eq!(values.len(), stripe.parameter_count, "the values must have the length of stripe {stripe_index}");
        for slice in &stripe.slices {
            self.write_slice(stripe.group, slice, &values[slice.stripe_range.clone()])?;
        }
        is_written.store(true, Ordering::Release);
        Ok(())
    }

    fn write_slice(&self, group: Group, slice: &Slice, values: &[f32]) -> Result<()> {
        let part = TensorPart::new(&self.layout, slice.tensor_index, group);
        let part = if self.regions.contains_key(&(part.tensor_index, None)) { part.to_whole() } else { part };
        let region = &self.regions[&(part.tensor_index, part.row)];
        let first_word = slice.tensor_offset - part.get_first_word();
        let write_bytes = |offset: u64, bytes: &[u8]| {
            // The last word of a frozen tensor may end in padding.
            let bytes = &bytes[..bytes.len().min((region.length - offset) as usize)];
            let write_copy = |start: &u64| self.file.as_file().write_all_at(bytes, self.data_offset + start + offset);
            region.offsets.iter().try_for_each(write_copy).map_err(CheckpointError::from_write(&self.path))
        };
        match (part.tensor.role.is_merged(), region.dtype) {
            (true, Dtype::Bf16) => {
                write_bytes(2 * first_word, bytemuck::cast_slice(&Vec::<bf16>::from_f32_slice(values)))
            }
            (true, Dtype::F16) => {
                let narrowed = Vec::<f16>::from_f32_slice(values);
                if let Some((value, _)) =
                    values.iter().zip(&narrowed).find(|(wide, narrow)| wide.is_finite() && narrow.is_infinite())
                {
                    let message = format!("holds {value}, which overflows its dtype F16; export it as f32");
                    return Err(CheckpointError::invalid_tensor(&part.get_name(), message));
                }
                write_bytes(2 * first_word, bytemuck::cast_slice(&narrowed))
            }
            _ => write_bytes(4 * first_word, bytemuck::cast_slice(values)),
        }
    }

    /// Writes every stripe from `checkpoint`, and finishes.
    pub fn copy_checkpoint(self, checkpoint: &Checkpoint) -> Result<()> {
        for stripe in self.list_stripes() {
            let mut values = vec![0.0; self.layout.get_stripe(stripe).parameter_count];
            checkpoint.read_stripe(&self.layout, stripe, &mut values)?;
            self.write_stripe(stripe, &values)?;
        }
        self.finish()
    }

    /// Fails, and leaves the destination as it was, if a stripe is missing. So does dropping the writer.
    pub fn finish(self) -> Result<()> {
        if let Some((stripe, _)) = self.is_written.iter().find(|(_, is_written)| !is_written.load(Ordering::Acquire)) {
            let group = self.layout.get_stripe(*stripe).group;
            return Err(CheckpointError::InvalidExport(format!("stripe {stripe} of {group} was not written")));
        }
        persist_file(self.file, &self.path)
    }
}

/// Returns the file that `path` refers to, which need not exist. A rename to `path` would replace a link itself.
fn resolve_symbolic_links(path: &Path) -> PathBuf {
    let read_target = |link: &PathBuf| Some(get_directory(link).join(link.read_link().ok()?));
    let paths = std::iter::successors(Some(path.to_owned()), read_target);
    paths.take(MAX_SYMBOLIC_LINK_COUNT).last().expect("the first item is `path`")
}

/// Removes the temporary files of killed processes. An empty one may not have been locked yet.
fn remove_abandoned_files(directory: &Path) {
    for entry in directory.read_dir().into_iter().flatten().flatten() {
        let name = entry.file_name().to_string_lossy().into_owned();
        if name.starts_with(TEMPORARY_FILE_PREFIX)
            && let Ok(metadata) = entry.metadata()
            && metadata.is_file()
            && metadata.len() > 0
            && (name.ends_with(LOCKED_FILE_SUFFIX)
                || metadata.modified().is_ok_and(|time| time.elapsed().is_ok_and(|age| age > UNLOCKED_FILE_TIMEOUT)))
            && File::options().write(true).open(entry.path()).is_ok_and(|file| file.try_lock().is_ok())
        {
            let _ = std::fs::remove_file(entry.path());
        }
    }
}

/// Creates a file that [`persist_file`] can rename to `path`. It is locked for as long as it is open.
pub(crate) fn create_temporary_file(path: &Path) -> Result<NamedTempFile> {
    let file = tempfile::Builder::new()
        .prefix(TEMPORARY_FILE_PREFIX)
        .suffix(LOCKED_FILE_SUFFIX)
        .permissions(Permissions::from_mode(0o666))
        .tempfile_in(get_directory(path))
        .map_err(CheckpointError::from_write(path))?;
    // On a file system without locks, `remove_abandoned_files` removes nothing either.
    let _ = file.as_file().try_lock();
    Ok(file)
}

pub(crate) fn persist_file(file: NamedTempFile, path: &Path) -> Result<()> {
    let convert_error = CheckpointError::from_write(path);
    file.as_file().sync_all().map_err(&convert_error)?;
    file.persist(path).map_err(|failure| convert_error(failure.error))?;
    sync_directory(get_directory(path))
}

pub(crate) fn sync_directory(path: &Path) -> Result<()> {
    File::open(path).and_then(|directory| directory.sync_all()).map_err(CheckpointError::from_write(path))
}

fn get_directory(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

/// Lists whole tensors, except that a fused tensor is split into rows unless `is_complete`.
fn list_exported_parts<'a>(
    layout: &'a ModelLayout,
    experts: &BTreeSet<ExpertIndex>,
    is_complete: bool,
) -> Vec<TensorPart<'a>> {
    let parts = (0..layout.get_tensors().len()).map(|tensor_index| TensorPart::new(layout, tensor_index, Group::Gate));
    let whole_parts = parts.filter(|part| match part.tensor.role {
        TensorRole::Expert { expert } => experts.contains(&expert),
        TensorRole::FusedExperts { .. } => is_complete,
        _ => true,
    });
    let expert_parts = experts.iter().flat_map(|expert| list_group_parts(layout, Group::Expert(*expert)));
    whole_parts.chain(expert_parts.filter(|part| !is_complete && part.row.is_some())).collect()
}

/// Returns the length-prefixed header and each part's region. Wider dtypes come first, so every region is aligned.
fn build_header(layout: &ModelLayout, mut parts: Vec<TensorPart<'_>>, export_dtype: ExportDtype) -> (Vec<u8>, Regions) {
    let get_dtype = |part: &TensorPart<'_>| match export_dtype {
        ExportDtype::F32 if part.tensor.role.is_merged() => Dtype::F32,
        ExportDtype::ExactStatistics if layout.get_spec().find_statistic(part.tensor).is_some() => Dtype::F32,
        _ => part.tensor.dtype,
    };
    parts.sort_by_key(|part| std::cmp::Reverse(get_dtype(part).get_element_bytes()));
    let mut entries = serde_json::Map::new();
    let mut metadata = layout.get_spec().metadata.clone();
    metadata.retain(|key, _| !key.starts_with(ALIAS_KEY_PREFIX));
    if !metadata.is_empty() {
        entries.insert("__metadata__".into(), json!(metadata));
    }
    let mut aliases = BTreeMap::<&str, Vec<&str>>::new();
    iterate_ties(layout).for_each(|(alias, source)| aliases.entry(source).or_default().push(alias));
    let mut regions = BTreeMap::new();
    let mut offset = 0;
    for part in parts {
        let (dtype, shape) = (get_dtype(&part), part.get_shape());
        let length = shape.iter().fold(dtype.get_element_bytes(), |length, extent| length.saturating_mul(*extent));
        let (name, mut offsets) = (part.tensor.name.as_str(), Vec::new());
        for name in std::iter::once(&name).chain(aliases.get(name).into_iter().flatten()) {
            let entry = json!({"dtype": dtype, "shape": shape, "data_offsets": [offset, offset + length]});
            entries.insert(part.format_name(name), entry);
            offsets.push(offset);
            offset += length;
        }
        regions.insert((part.tensor_index, part.row), Region { dtype, offsets, length });
    }
    let mut json = serde_json::Value::Object(entries).to_string().into_bytes();
    json.resize(json.len().next_multiple_of(8), b' ');
    ([&(json.len() as u64).to_le_bytes()[..], &json].concat(), regions)
}
