//! History files: one JSON object per line, `{"checksum": ..., "event": ...}`, beginning with a [`Header`].
//!
//! A file may be copied while it is written, so an unterminated last line is ignored. The checker reports whatever is
//! then missing.

use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::path::Path;

use anyhow::{Context, bail, ensure};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use super::{Event, Header};
use crate::workload::Workload;

pub const HISTORY_FORMAT: u32 = 1;

#[derive(Serialize, Deserialize)]
struct Line<'a> {
    checksum: &'a str,
    #[serde(borrow)]
    event: &'a RawValue,
}

fn compute_checksum(event: &RawValue) -> String {
    blake3::hash(event.get().as_bytes()).to_hex()[..16].to_owned()
}

pub struct HistoryWriter(Mutex<File>);

impl HistoryWriter {
    pub fn create(path: &Path, cluster_id: &str, workload: &Workload) -> anyhow::Result<Self> {
        let file = File::create(path).with_context(|| format!("cannot create the history {}", path.display()))?;
        let writer = Self(Mutex::new(file));
        let workload_hash = workload.compute_hash();
        writer.append(&Event::Header(Header {
            format: HISTORY_FORMAT,
            cluster_id: cluster_id.into(),
            workload_hash,
        }))?;
        Ok(writer)
    }

    pub fn append(&self, event: &Event) -> anyhow::Result<()> {
        let event = serde_json::value::to_raw_value(event)?;
        let mut line = serde_json::to_vec(&Line { checksum: &compute_checksum(&event), event: &event })?;
        line.push(b'\n');
        self.0.lock().write_all(&line).context("cannot append to the history")
    }

    /// Records why the run stopped, if `result` is an error.
    pub fn record_outcome(&self, result: &anyhow::Result<()>) -> anyhow::Result<()> {
        result.as_ref().map_or_else(|error| self.append(&Event::Aborted { message: format!("{error:#}") }), |()| Ok(()))
    }
}

/// Returns the file's header and its other events.
pub fn read_events(path: &Path) -> anyhow::Result<(Header, Vec<Event>)> {
    let mut reader = BufReader::new(File::open(path)?);
    let mut events = Vec::new();
    let mut text = String::new();
    while reader.read_line(&mut text)? > 0 && text.ends_with('\n') {
        events.push(parse_line(&text).with_context(|| format!("line {}", events.len() + 1))?);
        text.clear();
    }
    let mut events = events.into_iter();
    let Some(Event::Header(header)) = events.next() else { bail!("the file does not begin with a header") };
    Ok((header, events.collect()))
}

fn parse_line(text: &str) -> anyhow::Result<Event> {
    let line: Line<'_> = serde_json::from_str(text)?;
    ensure!(line.checksum == compute_checksum(line.event), "the checksum does not match");
    let event = serde_json::from_str(line.event.get())?;
    if let Event::Header(Header { format, .. }) = event {
        ensure!(format == HISTORY_FORMAT, "format is {format}, but this release reads format {HISTORY_FORMAT}");
    }
    Ok(event)
}
