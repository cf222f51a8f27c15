//! Reads the JSON file of token counts, as people and their scripts write it.

use std::fs::File;
use std::io::Read;
use std::path::Path;

use moefed_protocol::limits::MAX_REQUEST_BYTES;
use moefed_protocol::{ExpertIndex, TokenCounts, quote_excerpt};
use serde::Deserializer;
use serde::de::{MapAccess, Visitor};
use serde_json::Value;

/// Keeps duplicate keys, which a map would drop silently.
struct EntriesVisitor;

impl<'de> Visitor<'de> for EntriesVisitor {
    type Value = Vec<(String, Value)>;

    fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(r#"an object of counts by expert, such as {"3": 1200, "17": 40}"#)
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Self::Value, A::Error> {
        std::iter::from_fn(|| map.next_entry().transpose()).collect()
    }
}

pub fn read_token_file(path: &Path) -> Result<TokenCounts, String> {
    parse_token_counts(&read_count_file(path)?)
}

pub fn read_count_file(path: &Path) -> Result<Vec<u8>, String> {
    let mut contents = Vec::new();
    let read = File::open(path).and_then(|file| file.take(MAX_REQUEST_BYTES as u64 + 1).read_to_end(&mut contents));
    if read.map_err(|error| error.to_string())? > MAX_REQUEST_BYTES {
        return Err(format!("the file exceeds {MAX_REQUEST_BYTES} bytes"));
    }
    Ok(contents)
}

pub fn parse_entries(contents: &[u8]) -> Result<Vec<(String, Value)>, String> {
    let text = str::from_utf8(contents).map_err(|_| "the file is not UTF-8 text; save it with the UTF-8 encoding")?;
    let mut deserializer = serde_json::Deserializer::from_str(text.trim_start_matches('\u{feff}'));
    let entries = deserializer.deserialize_map(EntriesVisitor).and_then(|entries| deserializer.end().map(|()| entries));
    entries.map_err(|error| format!("invalid JSON: {error}"))
}

pub fn parse_expert(key: &str) -> Result<ExpertIndex, String> {
    key.trim().parse().map_err(|_| format!("key {} is not an expert index", quote_excerpt(key)))
}

fn parse_token_counts(contents: &[u8]) -> Result<TokenCounts, String> {
    let mut tokens = TokenCounts::default();
    for (key, value) in parse_entries(contents)? {
        let expert = parse_expert(&key)?;
        // A script that sums in floating point writes 1200.0.
        let is_valid = |count: &f64| count.fract() == 0.0 && (1.0..=f64::from(u32::MAX)).contains(count);
        let Some(count) = value.as_f64().filter(is_valid) else {
            let advice = if value.as_f64() == Some(0.0) { "; leave out an expert that was not used" } else { "" };
            let (value, max_count) = (value.to_string(), u32::MAX);
            return Err(format!(
                "the token count of expert {expert} is {value:.40}, expected an integer from 1 to {max_count}{advice}"
            ));
        };
        if tokens.0.insert(expert, count as u32).is_some() {
            return Err(format!("expert {expert} appears twice"));
        }
    }
    Ok(tokens)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn byte_order_mark_spaces_and_integral_floats_give_the_same_counts() {
        let expected = TokenCounts([(ExpertIndex(3), 1200), (ExpertIndex(17), u32::MAX)].into());
        for text in
            [r#"{"3":1200,"17":4294967295}"#, "\u{feff}{\r\n \"17\": 4294967295.0,\r\n \" 03\": 1.2e3 }\r\n\r\n"]
        {
            assert_eq!(parse_token_counts(text.as_bytes()), Ok(expected.clone()));
        }
    }

    #[test]
    fn mutated_files_are_refused_or_agree_with_a_generic_json_parser() {
        moefed_fuzzing::run_mutants(20_000, |mutator| {
            let mutant = mutator.mutate_text(r#"{"3": 1200, "30": 4294967295, "17": 4.0}"#);
            let Ok(tokens) = parse_token_counts(&mutant) else { return false };
            let text = str::from_utf8(&mutant).unwrap().trim_start_matches('\u{feff}');
            let expected: std::collections::BTreeMap<String, f64> = serde_json::from_str(text).unwrap();
            assert_eq!(tokens.0.len(), expected.len(), "{text}");
            for (key, count) in expected {
                assert!(count >= 1.0 && count == f64::from(tokens.0[&key.trim().parse().unwrap()]), "{text}");
            }
            true
        });
    }

    #[test]
    fn errors_name_the_expert_or_the_cause() {
        let cases: [(&[u8], &str); 11] = [
            (br#"{"29": 0}"#, "expert 29 is 0,"),
            (br#"{"29": -5}"#, "expert 29 is -5,"),
            (br#"{"29": 1.5}"#, "expert 29 is 1.5,"),
            (br#"{"29": 4294967296}"#, "expert 29 is 4294967296,"),
            (br#"{"29": 100000000000000000000000}"#, "expert 29 is 1e"),
            (br#"{"29": "7"}"#, "expert 29 is \"7\","),
            (br#"{"29": 1, "029": 2}"#, "expert 29 appears twice"),
            (br#"{"-1": 1}"#, "key \"-1\""),
            (b"[1, 2]", "an object of counts"),
            (br#"{"1": 1} {"2": 2}"#, "trailing characters"),
            (b"\xff\xfe{\0}\0", "not UTF-8"),
        ];
        for (contents, expected) in cases {
            let message = parse_token_counts(contents).unwrap_err();
            assert!(message.contains(expected), "{message}");
        }
    }
}
