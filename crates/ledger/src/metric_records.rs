//! The archive record of one version's metrics.
//!
//! Format 1 is the [`SiteMetrics`] map. Format 2, from feature level 3 on, states each list of names once and each
//! record count once for a site. Both decode to the same bits. A record with noisy sums has format 1.

use std::collections::BTreeMap;
use std::sync::Arc;

use moefed_protocol::FeatureLevel;
use moefed_protocol::evaluation::{MetricValue, SiteMetrics};
use moefed_record::encode_record;
use serde::{Deserialize, Serialize, Serializer};

use crate::archive::{METRIC_TABLES_FORMAT, encode_value};

/// Decodes either format.
#[derive(Deserialize)]
#[serde(transparent)]
pub struct MetricRecord(Contents);

#[derive(Deserialize)]
#[serde(untagged)]
enum Contents {
    /// Each list of metric names, with its rows.
    Tables(Vec<(Vec<String>, Vec<Row>)>),
    Map(SiteMetrics),
}

/// A site, a record count, and a value for each of the table's names. From feature level 5 on, their deviations may
/// follow, which an earlier release ignores.
type Row = (String, u32, Vec<Number>);

/// Takes four bytes if that is exact, as it is for a metric that was computed in f32.
#[derive(Deserialize)]
#[serde(transparent)]
struct Number(f64);

impl Serialize for Number {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let narrowed = self.0 as f32;
        if f64::from(narrowed) == self.0 {
            serializer.serialize_f32(narrowed)
        } else {
            serializer.serialize_f64(self.0)
        }
    }
}

pub fn encode_metrics(sites: &SiteMetrics, level: FeatureLevel) -> Vec<u8> {
    let has_statistics = || sites.values().flat_map(|metrics| metrics.values()).any(|it| it.statistic.is_some());
    if level < FeatureLevel::V3 || has_statistics() {
        return encode_value(sites);
    }
    let mut tables = BTreeMap::<Vec<&str>, Vec<Row>>::new();
    for (site, metrics) in sites {
        let mut groups = BTreeMap::<(u32, bool), (Vec<&str>, Vec<&MetricValue>)>::new();
        for (name, metric) in metrics.iter() {
            let group = groups.entry((metric.record_count, metric.deviation.is_some())).or_default();
            group.extend([(name.as_str(), metric)]);
        }
        for ((record_count, _), (names, metrics)) in groups {
            let deviations = metrics.iter().filter_map(|metric| metric.deviation);
            let numbers = metrics.iter().map(|metric| metric.value).chain(deviations).map(Number);
            tables.entry(names).or_default().push((site.clone(), record_count, numbers.collect()));
        }
    }
    encode_record(METRIC_TABLES_FORMAT, &Vec::from_iter(tables))
}

impl From<MetricRecord> for SiteMetrics {
    fn from(record: MetricRecord) -> Self {
        let tables = match record.0 {
            Contents::Map(sites) => return sites,
            Contents::Tables(tables) => tables,
        };
        let mut sites = Self::new();
        for (names, rows) in tables {
            for (site, record_count, numbers) in rows {
                let values = numbers.iter().enumerate().map(|(index, &Number(value))| {
                    let deviation = numbers.get(names.len() + index).map(|number| number.0);
                    MetricValue { value, record_count, deviation, statistic: None }
                });
                Arc::make_mut(sites.entry(site).or_default()).extend(names.iter().cloned().zip(values));
            }
        }
        sites
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::archive::decode_value;

    #[test]
    fn both_formats_decode_to_the_same_values_and_tables_take_under_a_third_of_the_bytes() {
        let create_metrics = |site_index: u32| {
            let metrics = (site_index % 2..10).map(|index| {
                let value = f64::from(site_index + index) / if index == 0 { 8.0 } else { 7.0 };
                let deviation = (site_index < 20 && index % 3 == 0).then_some(value / 10.0);
                (
                    format!("auroc/class-{index}"),
                    MetricValue { value, record_count: 300 + index / 9, deviation, statistic: None },
                )
            });
            (format!("site-{site_index:03}"), Arc::new(metrics.collect()))
        };
        let sites = SiteMetrics::from_iter((0..400).map(create_metrics));
        let [map_bytes, table_bytes] = [FeatureLevel::V2, FeatureLevel::V3].map(|level| {
            let encoded = encode_metrics(&sites, level);
            assert_eq!(SiteMetrics::from(decode_value::<MetricRecord>(&encoded).unwrap()), sites);
            encoded.len()
        });
        assert!(3 * table_bytes < map_bytes, "{table_bytes} bytes against {map_bytes}");
    }
}
