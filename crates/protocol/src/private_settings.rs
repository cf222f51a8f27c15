//! The keys of `training_config` that the private loop reads. A misspelled one would silently spend the budget.
//!
//! An operator may write them in the object `private`, which permits no other key. They are stored at the top level,
//! where the sites of every release read them.

use serde_json::Value;

use crate::instructions::TrainingConfig;
use crate::{ApiError, quote_excerpt};

const NAMESPACE: &str = "private";
const BUDGET_SHARE: &str = "budget_share";
const CAMPAIGN: &str = "campaign";
/// Each key, with its lowest and highest value.
const SETTINGS: [(&str, f64, f64); 4] =
    [(BUDGET_SHARE, 0.001, 1.0), (CAMPAIGN, 0.0, 1e18), ("max_rate", 1e-9, 1e6), ("noise_step", 1e-9, 1.0)];
/// A misspelling has at most one edit for this many characters.
const CHARACTERS_PER_EDIT: usize = 5;

/// Moves the keys of `private` to the top level, and refuses a misspelled or misplaced key.
pub fn flatten_private_settings(mut config: TrainingConfig) -> Result<TrainingConfig, ApiError> {
    if let Some(Value::Object(namespace)) = config.get(NAMESPACE).cloned() {
        config.remove(NAMESPACE);
        for (key, value) in namespace {
            check_setting(&key, &value)?;
            if config.insert(key.clone(), value.clone()).is_some_and(|other| other != value) {
                return Err(ApiError::invalid_input(format!("training_config has two values for {key}")));
            }
        }
    }
    for (name, ..) in SETTINGS.into_iter().filter(|(name, ..)| !config.contains_key(*name)) {
        let nested_keys = config.values().filter(|_| name == BUDGET_SHARE).flat_map(list_keys);
        if let Some(key) = config.keys().chain(nested_keys).find(|key| is_similar(key, name)) {
            return Err(ApiError::invalid_input(format!(
                "training_config has the key {}, which the private loop would ignore. Write \
                 {{\"{NAMESPACE}\": {{\"{name}\": ...}}}}; if the key is your script's own, set both",
                quote_excerpt(key)
            )));
        }
    }
    Ok(config)
}

/// Returns the private loop's keys. A node of an earlier release may have stored `config` unchecked.
pub fn read_private_settings(config: TrainingConfig) -> Result<TrainingConfig, ApiError> {
    let mut config = flatten_private_settings(config)?;
    config.retain(|key, _| SETTINGS.iter().any(|(name, ..)| name == key));
    config.iter().try_for_each(|(key, value)| check_setting(key, value))?;
    Ok(config)
}

fn check_setting(key: &str, value: &Value) -> Result<(), ApiError> {
    let Some((_, min, max)) = SETTINGS.into_iter().find(|(name, ..)| *name == key) else {
        let (key, names) = (quote_excerpt(key), SETTINGS.map(|(name, ..)| name));
        return Err(ApiError::invalid_input(format!("training_config.private has the key {key}, expected {names:?}")));
    };
    let (has_type, kind) = if key == CAMPAIGN { (value.is_u64(), "an integer") } else { (true, "a number") };
    if has_type && value.as_f64().is_some_and(|number| (min..=max).contains(&number)) {
        return Ok(());
    }
    Err(ApiError::invalid_input(format!(
        "{key} in training_config is {value}, expected {kind} from {min:?} to {max:?}"
    )))
}

fn list_keys(value: &Value) -> Vec<&String> {
    let entries = value.as_object().into_iter().flatten();
    entries.flat_map(|(key, value)| [key].into_iter().chain(list_keys(value))).collect()
}

fn is_similar(key: &str, name: &str) -> bool {
    let key = key.to_lowercase();
    let key = key.strip_prefix("private.").unwrap_or(&key);
    let [key, name] = [key, name].map(|text| String::from_iter(text.chars().filter(char::is_ascii_alphanumeric)));
    strsim::osa_distance(&key, &name) <= name.len() / CHARACTERS_PER_EDIT
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn flatten(config: Value) -> Result<Value, String> {
        let config = flatten_private_settings(serde_json::from_value(config).unwrap());
        config.map(Value::from_iter).map_err(|error| error.message)
    }

    #[test]
    fn namespace_is_stored_at_the_top_level() {
        let config = json!({"private": {"budget_share": 0.05, "campaign": 2}, "campaign": 2, "lr": 1});
        assert_eq!(flatten(config), Ok(json!({"budget_share": 0.05, "campaign": 2, "lr": 1})));
    }

    #[test]
    fn keys_of_the_script_are_unchanged() {
        for config in [
            json!({"budget_share": 1, "max_rate": 0.5, "noise_step": 0.01, "campaign": 3}),
            json!({"max_rank": 8, "min_rate": 1, "noise_std": 1, "private": true, "optimizer": {"max_rate": 1}}),
            json!({"noise_steps": 1000, "noise_step": 0.007}),
        ] {
            assert_eq!(flatten(config.clone()), Ok(config));
        }
    }

    #[test]
    fn misspelled_misplaced_and_invalid_settings_are_refused() {
        for (config, expected) in [
            (json!({"budget_shares": 0.05}), "budget_shares"),
            (json!({"Budget-Share": 0.05}), "Budget-Share"),
            (json!({"bugdet_shar": 0.05}), "bugdet_shar"),
            (json!({"private.budget_share": 0.05}), "private.budget_share"),
            (json!({"privacy": {"budget_share": 0.05}}), "would ignore"),
            (json!({"campaing": 1}), "campaing"),
            (json!({"private": {"epsilon": 1}}), "epsilon"),
            (json!({"private": {"budget_share": 7}}), "budget_share in training_config is 7"),
            (json!({"private": {"campaign": 1.5}}), "an integer"),
            (json!({"private": {"campaign": 1}, "campaign": 2}), "two values"),
        ] {
            let message = flatten(config).unwrap_err();
            assert!(message.contains(expected), "{message}");
        }
    }
}
