//! Reads the JSON file of record counts.

use std::path::Path;

use moefed_client::{RecordCount, RecordCounts};
use moefed_protocol::{TokenCounts, quote_excerpt};
use serde_json::{Value, json};

use super::token_file::{parse_entries, parse_expert, read_count_file};

pub fn read_record_file(path: &Path, tokens: &TokenCounts) -> Result<RecordCounts, String> {
    let mut counts = RecordCounts::default();
    for (key, value) in parse_entries(&read_count_file(path)?)? {
        let count = parse_count(value).map_err(|error| format!("the count of {}: {error}", quote_excerpt(&key)))?;
        let previous = match key.trim() {
            "shared" => counts.shared.replace(count),
            _ => counts.experts.insert(parse_expert(&key)?, count),
        };
        if previous.is_some() {
            return Err(format!("key {} appears twice", quote_excerpt(&key)));
        }
    }
    // An unused expert is not a withheld one, for which the router's sent rows would be centered.
    counts.experts.retain(|expert, count| count.records > 0 || tokens.0.contains_key(expert));
    Ok(counts)
}

fn parse_count(value: Value) -> serde_json::Result<RecordCount> {
    let mut fields = if value.is_object() { value } else { json!({"records": value}) };
    for field in fields.as_object_mut().into_iter().flat_map(|fields| fields.values_mut()) {
        // A script that sums in floating point writes 120.0.
        if let Some(number) = field.as_f64().filter(|number| number.fract() == 0.0) {
            *field = json!(number as i64);
        }
    }
    serde_json::from_value(fields)
}
