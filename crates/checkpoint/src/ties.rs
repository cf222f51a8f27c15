//! Tensors that a checkpoint stores under several names, although they are one tensor in the model.
//!
//! The layout holds only the source, so it is transferred and merged once. Its metadata names each alias, and exports
//! write the source's values under that name too.

use std::collections::BTreeMap;

use moefed_protocol::ModelLayout;
use serde_json::Value;

use crate::error::{CheckpointError, Result};
use crate::reader::{Checkpoint, StoredTensor};

/// Followed by an alias, it is a key of the layout's metadata whose value is the source.
pub(crate) const ALIAS_KEY_PREFIX: &str = "moefed.tied.";
const COMPARISON_BYTES: u64 = 1 << 20;

/// Maps each alias to its source.
pub(crate) type Ties = BTreeMap<String, String>;

/// Yields each alias with its source.
pub fn iterate_ties(layout: &ModelLayout) -> impl Iterator<Item = (&str, &str)> {
    let entries = layout.get_spec().metadata.iter();
    entries.filter_map(|(key, source)| Some((key.strip_prefix(ALIAS_KEY_PREFIX)?, source.as_str())))
}

/// Returns `vocab_size` if `config` is a configuration of transformers that ties the word embeddings.
fn find_tied_vocabulary_size(config: &Value) -> Option<u64> {
    let get_value = |key: &str| config.get(key).or(config["text_config"].get(key));
    get_value("vocab_size")?.as_u64().filter(|_| get_value("tie_word_embeddings") == Some(&Value::Bool(true)))
}

impl StoredTensor {
    pub(crate) fn has_same_values(&self, other: &Self) -> Result<bool> {
        if (self.dtype, &self.shape) != (other.dtype, &other.shape) {
            return Ok(false);
        }
        let byte_count = self.shape.iter().product::<u64>() * self.dtype.get_element_bytes();
        for offset in (0..byte_count).step_by(COMPARISON_BYTES as usize) {
            let read_block = |tensor: &Self| {
                let mut block = vec![0; COMPARISON_BYTES.min(byte_count - offset) as usize];
                tensor.storage.read_bytes(tensor.offset + offset, &mut block).map(|()| block)
            };
            if read_block(self)? != read_block(other)? {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

impl Checkpoint {
    /// Returns the layout file's `listed_ties` once checked, or without such a table the tied word embeddings.
    pub(crate) fn resolve_ties(&self, listed_ties: Option<Ties>) -> Result<Ties> {
        let Some(ties) = listed_ties else { return self.find_tied_embeddings() };
        for (alias, source) in &ties {
            let get_tensor = |name: &str| {
                let create_error =
                    || CheckpointError::invalid_tensor(name, "is under [tied], but not in the checkpoint");
                self.tensors.get(name).ok_or_else(create_error)
            };
            let problem = if ties.contains_key(source) {
                "which is itself a key of [tied]"
            } else if !get_tensor(alias)?.has_same_values(get_tensor(source)?)? {
                "which has other values, another shape or another dtype"
            } else {
                continue;
            };
            return Err(CheckpointError::invalid_tensor(alias, format!("cannot be tied to {source}, {problem}")));
        }
        Ok(ties)
    }

    /// Like transformers, this leaves embeddings untied if their values differ.
    fn find_tied_embeddings(&self) -> Result<Ties> {
        let vocabulary_size = find_tied_vocabulary_size(&self.config);
        let is_embedding = |shape: &[u64]| shape.len() == 2 && Some(shape[0]) == vocabulary_size;
        let mut embeddings: Vec<_> = (self.tensors.iter())
            .filter(|(name, _)| ["embed", "wte", "shared.", "lm_head"].iter().any(|word| name.contains(word)))
            .filter(|(_, tensor)| is_embedding(&tensor.shape))
            .collect();
        embeddings.sort_by_key(|(name, _)| (name.contains("lm_head"), name.len()));
        let mut ties = Ties::new();
        for (index, (alias, tensor)) in embeddings.iter().enumerate() {
            for (source, source_tensor) in &embeddings[..index] {
                if tensor.has_same_values(source_tensor)? {
                    ties.insert((*alias).clone(), (*source).clone());
                    break;
                }
            }
        }
        Ok(ties)
    }
}
