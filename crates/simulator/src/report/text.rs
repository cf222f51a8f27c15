//! The report as text for a terminal.

use std::fmt::{self, Display, Formatter};

use super::{Percentiles, Report};

/// Longer runs list their first and last rounds only.
const MAX_LISTED_ROUNDS: usize = 20;

fn format_megabytes(byte_count: u64) -> String {
    format!("{:.1} MB", byte_count as f64 / 1e6)
}

impl Report {
    fn write_rounds(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "round  accepted  deferred  refused     wall  link floor  close to publish  p99 overhead")?;
        let omitted = MAX_LISTED_ROUNDS / 2..self.rounds.len().saturating_sub(MAX_LISTED_ROUNDS / 2);
        for (index, round) in self.rounds.iter().enumerate() {
            if !omitted.contains(&index) {
                writeln!(
                    formatter,
                    "{:>5}  {:>8}  {:>8}  {:>7}  {:>5.2} s  {:>8.2} s  {:>14.3} s  {:>10.3} s",
                    round.round,
                    round.accepted,
                    round.deferred,
                    round.refused,
                    round.wall_seconds,
                    round.link_floor_seconds,
                    round.close_to_publish_seconds,
                    round.p99_overhead_seconds
                )?;
            } else if index == omitted.start {
                writeln!(formatter, "  ...")?;
            }
        }
        Ok(())
    }

    fn write_percentiles(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let breakdown = &self.overhead_breakdown_seconds;
        writeln!(formatter, "seconds                  p50      p99      max")?;
        for (name, Percentiles { p50, p99, max }) in [
            ("site time", self.site_seconds),
            ("overhead", self.overhead_seconds),
            ("  sync", breakdown.sync),
            ("  schedule", breakdown.schedule),
            ("  encode", breakdown.encode),
            ("  begin", breakdown.begin),
            ("  upload", breakdown.upload),
            ("  commit", breakdown.commit),
            ("  close to publish", breakdown.close_to_publish),
            ("delta generation", self.generation_seconds),
            ("sites' CPU wait", self.site_cpu_wait_seconds),
        ] {
            writeln!(formatter, "{name:<19} {p50:>8.3} {p99:>8.3} {max:>8.3}")?;
        }
        Ok(())
    }

    /// Returns the result of the verification, with each violation on its own line.
    pub fn format_verification(&self) -> String {
        if self.violations.is_empty() {
            return format!(
                "Verified: no violation. Every acknowledged update was merged exactly once, and\n\
                 all {} versions equal their recomputation bit for bit.",
                self.rounds.len()
            );
        }
        let lines =
            self.violations.iter().map(|violation| format!("\n  {:?}: {}", violation.promise, violation.evidence));
        format!("FAILED with {} violations:{}", self.violations.len(), lines.collect::<String>())
    }

    pub fn format_traffic(&self) -> String {
        format!(
            "{} of deltas; {} uploaded ({:.2} bits a parameter); {} downloaded ({:.2} bits after the first sync)",
            format_megabytes(self.delta_bytes),
            format_megabytes(self.uploaded_bytes),
            self.upload_bits_per_parameter,
            format_megabytes(self.downloaded_bytes),
            self.download_bits_per_parameter
        )
    }
}

impl Display for Report {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "Workload {}: {} sites, {} nodes\n", self.workload, self.site_count, self.node_count)?;
        self.write_rounds(formatter)?;
        writeln!(formatter)?;
        self.write_percentiles(formatter)?;
        let on_time_percent = 100.0 * self.on_time_fraction;
        writeln!(formatter, "\nOn time: {on_time_percent:.2}% of {} submissions", self.on_time_eligible_count)?;
        if self.delta_bytes < self.offered_delta_bytes {
            let percent = 100.0 * self.delta_bytes as f64 / self.offered_delta_bytes as f64;
            writeln!(formatter, "Budget:  the cluster took {percent:.1}% of the offered bytes")?;
        }
        writeln!(formatter, "Faults:  {} on nodes, {} site crashes", self.faults_injected, self.site_crashes)?;
        writeln!(formatter, "Traffic: {}", self.format_traffic())?;
        let [upload_percent, download_percent] =
            [self.payloads.repeated_upload_fraction, self.payloads.repeated_download_fraction].map(|it| 100.0 * it);
        writeln!(formatter, "Repeats: {upload_percent:.2}% of the uploads, {download_percent:.2}% of the downloads")?;
        if let Some(bytes) = self.payloads.cross_zone_bytes {
            writeln!(
                formatter,
                "Zones:   {:.2} bytes crossed for each uploaded byte ({:.2} from sites), {:.2} for each downloaded byte",
                bytes.per_uploaded_byte, bytes.from_sites_per_uploaded_byte, bytes.per_downloaded_byte
            )?;
        }
        writeln!(
            formatter,
            "Nodes:   {} sampled; {:.1} CPU s ({:.2} per GB of deltas); peak RSS {}; load max/mean {:.3}",
            self.sampled_node_count,
            self.server_cpu_seconds,
            self.server_cpu_seconds_per_gb,
            format_megabytes(self.node_peak_rss_bytes),
            self.node_load_max_over_mean
        )?;
        writeln!(formatter, "{}", self.format_verification())
    }
}
