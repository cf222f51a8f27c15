//! One study's view of the store. The stored keys have the study in the upper bits of their stripe index, which are zero
//! for the default study.

use std::collections::BTreeSet;

use moefed_protocol::{Hash, StripeIndex, StudyIndex};

use crate::{BlobKey, SpaceReserve, Store};

const KEYS_PER_PAGE: usize = 512;

impl BlobKey {
    fn replace_stripe(mut self, replace: impl FnOnce(StripeIndex) -> StripeIndex) -> Self {
        let (Self::Chunk { stripe, .. } | Self::Weights { stripe, .. } | Self::Download { stripe, .. }) = &mut self;
        *stripe = replace(*stripe);
        self
    }

    fn get_study(&self) -> StudyIndex {
        let (Self::Chunk { stripe, .. } | Self::Weights { stripe, .. } | Self::Download { stripe, .. }) = *self;
        StudyIndex::split_stripe(stripe).0
    }

    /// Returns a key that no other study has.
    pub fn qualify(self, study: StudyIndex) -> Self {
        self.replace_stripe(|stripe| study.qualify_stripe(stripe))
    }

    /// The inverse of [`Self::qualify`]. Returns `None` for a key of another study.
    pub fn unqualify(self, study: StudyIndex) -> Option<Self> {
        (self.get_study() == study).then(|| self.replace_stripe(|stripe| StudyIndex::split_stripe(stripe).1))
    }

    /// Returns the least key above those that follow this one with the same study and the same class or submission.
    fn skip_study(self) -> Option<Self> {
        let (study, hash) = (self.get_study(), Hash::default());
        let next_stripe = (study < StudyIndex::MAX).then(|| StudyIndex(study.0 + 1).qualify_stripe(StripeIndex(0)));
        match (self, next_stripe) {
            (Self::Chunk { submission, .. }, Some(stripe)) => Some(Self::Chunk { submission, stripe }),
            (Self::Chunk { mut submission, .. }, None) => {
                let Some(index) = submission.0.0.iter().rposition(|byte| *byte < u8::MAX) else {
                    return Some(Self::MIN_WEIGHTS);
                };
                submission.0.0[index] += 1;
                submission.0.0[index + 1..].fill(0);
                Some(Self::Chunk { submission, stripe: StripeIndex(0) })
            }
            (Self::Weights { .. }, Some(stripe)) => Some(Self::Weights { stripe, hash }),
            (Self::Weights { .. }, None) => Some(Self::Download { stripe: StripeIndex(0), hash, variant: hash }),
            (Self::Download { .. }, stripe) => Some(Self::Download { stripe: stripe?, hash, variant: hash }),
        }
    }
}

impl Store {
    /// Returns a view whose keys are those of `study`. Usage, errors and the revision are those of the whole store.
    pub fn select_study(&self, study: StudyIndex) -> Self {
        Self(self.0.clone(), study)
    }

    /// Yields the keys from `first_key` on in ascending order, and holds only one page of them in memory. It yields each
    /// key that is present throughout. Another study's submission costs one lookup, however many chunks it has.
    pub fn iterate_keys(&self, first_key: BlobKey) -> impl Iterator<Item = BlobKey> + use<> {
        let (Self(state, study), mut next_key) = (self.clone(), Some(first_key.qualify(self.1)));
        let read_page = move || {
            let (first_key, index, mut page) = (next_key.take()?, state.index.lock(), Vec::new());
            for key in index.iterate_keys_from(first_key) {
                match key.unqualify(study) {
                    Some(key) if page.len() < KEYS_PER_PAGE => page.push(key),
                    own_key => {
                        next_key = if own_key.is_some() { Some(key) } else { key.skip_study() };
                        break;
                    }
                }
            }
            Some(page)
        };
        std::iter::from_fn(read_page).flatten()
    }

    /// Returns every study that has a blob, whether intact or damaged.
    pub fn list_studies(&self) -> BTreeSet<StudyIndex> {
        let find_key = |first_key| self.0.index.lock().iterate_keys_from(first_key).next();
        let damaged_keys = self.0.index.lock().list_damaged_keys();
        let keys = std::iter::successors(find_key(BlobKey::MIN), |key| find_key(key.skip_study()?));
        keys.chain(damaged_keys).map(|key| key.get_study()).collect()
    }

    /// Follows the deletion of a named study.
    pub fn withdraw_reserve(&self) {
        if self.1 != StudyIndex::DEFAULT {
            self.set_reserve(SpaceReserve::default());
        }
    }

    /// Makes a put fail with [`crate::StoreError::DiskFull`] if it would leave less free space than its priority requires.
    /// The reserves of all studies add up.
    pub fn set_reserve(&self, reserve: SpaceReserve) {
        let mut reserves = self.0.study_reserves.lock();
        reserves.insert(self.1, reserve);
        reserves.retain(|_, reserve| *reserve != SpaceReserve::default());
        *self.0.reserve.lock() = reserves.values().fold(SpaceReserve::default(), |total, reserve| SpaceReserve {
            configured_bytes: total.configured_bytes.max(reserve.configured_bytes),
            publication_bytes: total.publication_bytes.saturating_add(reserve.publication_bytes),
            upload_bytes: total.upload_bytes.saturating_add(reserve.upload_bytes),
            repair_bytes: total.repair_bytes.saturating_add(reserve.repair_bytes),
        });
        drop(reserves);
        if self.0.is_space_low() {
            self.request_reclaim();
        }
    }
}
