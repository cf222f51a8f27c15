//! Parses `--training-config`. A duplicate key is refused at any depth, because a map would keep only the last.

use std::collections::BTreeSet;

use moefed_protocol::instructions::TrainingConfig;
use moefed_protocol::private_settings::flatten_private_settings;
use moefed_protocol::quote_excerpt;
use serde::de::{Error, MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};

pub fn parse_training_config(text: &str) -> serde_json::Result<TrainingConfig> {
    let text = text.trim_start_matches('\u{feff}');
    serde_json::from_str::<UniqueKeys>(text)?;
    flatten_private_settings(serde_json::from_str(text)?).map_err(|error| Error::custom(error.message))
}

/// Any JSON value whose objects have no duplicate key.
struct UniqueKeys;

impl<'de> Deserialize<'de> for UniqueKeys {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(Self)
    }
}

macro_rules! accept_scalars {
    ($($method:ident($($scalar:ty)?)),+) => {$(
        fn $method<E>(self $(, _: $scalar)?) -> Result<Self, E> {
            Ok(self)
        }
    )+};
}

impl<'de> Visitor<'de> for UniqueKeys {
    type Value = Self;

    fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("a JSON value")
    }

    accept_scalars!(visit_unit(), visit_bool(bool), visit_i64(i64), visit_u64(u64), visit_f64(f64), visit_str(&str));

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Self, A::Error> {
        while items.next_element::<Self>()?.is_some() {}
        Ok(self)
    }

    fn visit_map<A: MapAccess<'de>>(self, mut entries: A) -> Result<Self, A::Error> {
        let mut keys = BTreeSet::new();
        while let Some((key, Self)) = entries.next_entry::<String, Self>()? {
            if let Some(key) = keys.replace(key) {
                return Err(A::Error::custom(format!("duplicate key {}", quote_excerpt(&key))));
            }
        }
        Ok(self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn duplicate_key_is_refused_at_any_depth_and_in_any_spelling() {
        for text in [r#"{"lr": 1, "lr": 2}"#, r#"{"groups": [{"lr": 1, "\u006cr": 2}]}"#] {
            assert!(parse_training_config(text).unwrap_err().to_string().contains("duplicate key \"lr\""), "{text}");
        }
        let config = parse_training_config(r#"{"lr": 0.1, "groups": [{"lr": -1}, {"lr": null}, true, "a", 7]}"#);
        assert_eq!(config.unwrap()["groups"][0]["lr"], -1);
    }
}
