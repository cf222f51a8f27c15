//! State that belongs to the cluster. The default study owns it, and every other study has a read-only copy.

use std::ops::{Deref, DerefMut};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

/// A copy is not serialized. [`crate::Ledger`] makes it again after each entry and after deserialization.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(transparent)]
pub(crate) struct Shared<T> {
    value: Arc<T>,
    #[serde(skip)]
    is_copy: bool,
}

impl<T> Shared<T> {
    pub fn create_copy(&self) -> Self {
        Self { value: self.value.clone(), is_copy: true }
    }

    pub fn is_copy(&self) -> bool {
        self.is_copy
    }

    /// Returns false if `original` may have changed since this copy was made.
    pub fn is_copy_of(&self, original: &Self) -> bool {
        Arc::ptr_eq(&self.value, &original.value)
    }
}

impl<T> Deref for Shared<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.value
    }
}

impl<T: Clone> DerefMut for Shared<T> {
    fn deref_mut(&mut self) -> &mut T {
        assert!(!self.is_copy, "a named study cannot change the cluster's state");
        Arc::make_mut(&mut self.value)
    }
}
