//! Streams safetensors checkpoints to and from stripes, and assigns each tensor its role.
//!
//! Only headers are held in memory. Tensor data is read and written by offset, one stripe at a time.

mod assignment;
mod deltas;
mod error;
mod files;
mod masking;
mod model_files;
mod parts;
mod presets;
mod reader;
mod rules;
mod text_file;
mod ties;
mod upcycling;
mod writer;

pub use assignment::{Inspection, LayoutOptions, MoeLayer};
pub use error::CheckpointError;
pub use model_files::{CLUSTER_ID_KEY, ExportedFiles, VERSION_KEY, read_model_files};
pub use parts::{TensorPart, list_group_parts};
pub use presets::Preset;
pub use reader::{Checkpoint, Storage, StoredTensor};
pub use rules::Backbone;
pub use ties::iterate_ties;
pub use writer::{CheckpointWriter, ExportDtype, ExportOptions};

#[cfg(not(target_endian = "little"))]
compile_error!("safetensors data is little-endian and is copied without conversion");
