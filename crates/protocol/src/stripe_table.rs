//! The placement of every stripe, with each distinct placement stored once.
//!
//! A million stripes have a few hundred distinct placements, so a question about all stripes need not visit each.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Index;

use serde::de::{SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::StripePlacement;

/// It compares, prints and encodes like the list of all stripes' placements.
#[derive(Clone, Default)]
pub struct StripeTable {
    /// Each stripe's index in `entries`.
    entry_indexes: Vec<u32>,
    /// Each placement with the number of its stripes.
    entries: Vec<(StripePlacement, usize)>,
    /// The entries that have stripes.
    used_entries: BTreeMap<StripePlacement, u32>,
    unused_entries: Vec<u32>,
}

impl StripeTable {
    pub fn len(&self) -> usize {
        self.entry_indexes.len()
    }

    pub fn is_empty(&self) -> bool {
        self.entry_indexes.is_empty()
    }

    pub fn get(&self, stripe: usize) -> Option<&StripePlacement> {
        (stripe < self.len()).then(|| &self[stripe])
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = &StripePlacement> + Clone {
        self.entry_indexes.iter().map(|index| &self.entries[*index as usize].0)
    }

    /// Yields each placement that some stripe has, in ascending order.
    pub fn iterate_distinct(&self) -> impl Iterator<Item = &StripePlacement> + Clone {
        self.used_entries.keys()
    }

    /// Like [`Self::iterate_distinct`], with the number of stripes.
    pub fn iterate_counts(&self) -> impl Iterator<Item = (&StripePlacement, usize)> {
        self.used_entries.iter().map(|(placement, index)| (placement, self.entries[*index as usize].1))
    }

    pub fn count_stripes(&self, predicate: impl Fn(&StripePlacement) -> bool) -> usize {
        self.iterate_counts().filter(|(placement, _)| predicate(placement)).map(|(_, count)| count).sum()
    }

    /// Yields the result of `compute` for each stripe. It is called once for each distinct placement, in stripe order.
    pub fn map_stripes<T: Copy>(&self, mut compute: impl FnMut(&StripePlacement) -> T) -> impl Iterator<Item = T> {
        let mut results = vec![None; self.entries.len()];
        let indexes = self.entry_indexes.iter().map(|index| *index as usize);
        indexes.map(move |index| *results[index].get_or_insert_with(|| compute(&self.entries[index].0)))
    }

    /// Panics unless `stripe` is below the length.
    pub fn update_stripe(&mut self, stripe: usize, update: impl FnOnce(&mut StripePlacement)) {
        let index = self.entry_indexes[stripe];
        let (previous, count) = &mut self.entries[index as usize];
        let mut placement = previous.clone();
        *count -= 1;
        if *count == 0 {
            self.used_entries.remove(previous);
            self.unused_entries.push(index);
        }
        update(&mut placement);
        self.entry_indexes[stripe] = self.add_reference(placement);
    }

    fn add_reference(&mut self, placement: StripePlacement) -> u32 {
        let index = *self.used_entries.entry(placement).or_insert_with_key(|placement| {
            let index = self.unused_entries.pop().unwrap_or_else(|| {
                self.entries.push(Default::default());
                self.entries.len() as u32 - 1
            });
            self.entries[index as usize].0 = placement.clone();
            index
        });
        self.entries[index as usize].1 += 1;
        index
    }
}

impl Index<usize> for StripeTable {
    type Output = StripePlacement;

    fn index(&self, stripe: usize) -> &StripePlacement {
        &self.entries[self.entry_indexes[stripe] as usize].0
    }
}

impl FromIterator<StripePlacement> for StripeTable {
    fn from_iter<I: IntoIterator<Item = StripePlacement>>(placements: I) -> Self {
        let mut table = Self::default();
        table.entry_indexes = placements.into_iter().map(|placement| table.add_reference(placement)).collect();
        table.entry_indexes.shrink_to_fit();
        table
    }
}

impl PartialEq for StripeTable {
    fn eq(&self, other: &Self) -> bool {
        self.iter().eq(other.iter())
    }
}

impl Eq for StripeTable {}

impl fmt::Debug for StripeTable {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_list().entries(self.iter()).finish()
    }
}

impl Serialize for StripeTable {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.iter())
    }
}

struct TableVisitor;

impl<'de> Visitor<'de> for TableVisitor {
    type Value = StripeTable;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a list of stripe placements")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut placements: A) -> Result<StripeTable, A::Error> {
        std::iter::from_fn(|| placements.next_element().transpose()).collect()
    }
}

impl<'de> Deserialize<'de> for StripeTable {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(TableVisitor)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Hash, NodeId};

    #[test]
    fn table_equals_a_plain_list_after_each_update() {
        let mut expected = Vec::from_iter((0..12).map(|index| StripePlacement::new(vec![NodeId(index % 3)])));
        let mut table = StripeTable::from_iter(expected.clone());
        for step in 0..500_u64 {
            let stripe = usize::from(Hash::compute(&step.to_le_bytes()).0[0]) % expected.len();
            table.update_stripe(stripe, |placement| placement.epoch = step / 20);
            expected[stripe].epoch = step / 20;
            let mut counts = BTreeMap::<_, usize>::new();
            expected.iter().for_each(|placement| *counts.entry(placement).or_default() += 1);
            assert!(table.iter().eq(&expected) && table.iterate_counts().eq(counts));
            assert!(table.map_stripes(|placement| placement.epoch).eq(expected.iter().map(|it| it.epoch)));
            assert!(table.entries.len() <= expected.len());
        }
        let encoded = rmp_serde::to_vec_named(&table).unwrap();
        assert_eq!(encoded, rmp_serde::to_vec_named(&expected).unwrap());
        assert_eq!(rmp_serde::from_slice::<StripeTable>(&encoded).unwrap(), table);
    }
}
