//! TensorBoard's event files: TFRecord frames, each with one protobuf `Event`.
//!
//! A file is only appended to, and each process begins a new one, so a torn record is always the last of its file. The
//! event `SessionLog.START` discards the values from its step on, by which a changed value is replaced.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result, bail};
use moefed_platform::process::get_unix_millis;

use super::{Points, Run};

const FILE_PREFIX: &str = "events.out.tfevents.";
/// The keys of protobuf fields, each a field number and a wire type.
const WALL_TIME: u8 = 1 << 3 | 1;
const STEP: u8 = 2 << 3;
const FILE_VERSION: u8 = 3 << 3 | 2;
const SUMMARY: u8 = 5 << 3 | 2;
const SESSION_LOG: u8 = 7 << 3 | 2;
const SUMMARY_VALUE: u8 = 1 << 3 | 2;
const VALUE_TAG: u8 = 1 << 3 | 2;
const SIMPLE_VALUE: u8 = 2 << 3 | 5;
const STATUS_START: [u8; 2] = [1 << 3, 1];

fn compute_masked_crc(bytes: &[u8]) -> [u8; 4] {
    let add_byte =
        |crc: u32, byte: &u8| (0..8).fold(crc ^ u32::from(*byte), |it, _| it >> 1 ^ ((it & 1) * 0x82f6_3b78));
    (!bytes.iter().fold(!0, add_byte)).rotate_right(15).wrapping_add(0xa282_ead8).to_le_bytes()
}

fn encode_varint(value: u64) -> Vec<u8> {
    if value < 0x80 { vec![value as u8] } else { [vec![value as u8 | 0x80], encode_varint(value >> 7)].concat() }
}

fn decode_varint(bytes: &[u8]) -> Option<(u64, &[u8])> {
    let (digits, rest) = bytes.split_at(bytes.iter().position(|byte| *byte < 0x80)? + 1);
    Some((digits.iter().rfold(0, |value, byte| value << 7 | u64::from(byte & 0x7f)), rest))
}

fn encode_field(key: u8, contents: &[u8]) -> Vec<u8> {
    [&[key][..], &encode_varint(contents.len() as u64), contents].concat()
}

/// Returns the contents of the field `key` at the start of `bytes`, and the bytes after it.
fn decode_field(key: u8, bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let (length, rest) = decode_varint(bytes.strip_prefix(&[key])?)?;
    rest.split_at_checked(length as usize)
}

fn encode_record(step: u64, key: u8, contents: &[u8]) -> Vec<u8> {
    let seconds = (get_unix_millis() as f64 / 1000.0).to_le_bytes();
    let event = [&[WALL_TIME][..], &seconds, &[STEP], &encode_varint(step), &encode_field(key, contents)].concat();
    let length = (event.len() as u64).to_le_bytes();
    [&length[..], &compute_masked_crc(&length), &event, &compute_masked_crc(&event)].concat()
}

/// Applies the first record of `bytes`, and returns the rest, or `None` if it is torn.
fn replay_record<'a>(bytes: &'a [u8], points: &mut Points) -> Option<&'a [u8]> {
    let (length, rest) = bytes.split_first_chunk()?;
    let (event, rest) = rest.get(4..)?.split_at_checked(u64::from_le_bytes(*length) as usize)?;
    let rest = rest.strip_prefix(&compute_masked_crc(event))?;
    let (step, field) = decode_varint(event.get(10..)?)?;
    if let Some((summary, _)) = decode_field(SUMMARY, field) {
        let (tag, value) = decode_field(VALUE_TAG, decode_field(SUMMARY_VALUE, summary)?.0)?;
        points.insert((step, String::from_utf8_lossy(tag).into()), f32::from_le_bytes(*value.last_chunk()?).into());
    } else if decode_field(SESSION_LOG, field).is_some() {
        points.split_off(&(step, String::new()));
    }
    Some(rest)
}

/// The directory of one run.
pub(super) struct EventDirectory {
    /// That of this process's file, which is created with its first value.
    path: PathBuf,
    file: Option<File>,
    /// Rounded to f32.
    written: Points,
    _lock: File,
}

fn list_event_files(directory: &Path) -> Result<Vec<String>> {
    fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))?;
    let names = fs::read_dir(directory)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()));
    let mut names = names.collect::<Result<Vec<_>>>()?;
    names.retain(|name| name.starts_with(FILE_PREFIX));
    names.sort();
    Ok(names)
}

impl EventDirectory {
    /// The run's name gets the study's id if the log directory already has another run of that name.
    pub fn open(log_directory: &Path, run: &Run) -> Result<Self> {
        let (mut directory, suffix) = (log_directory.join(&run.name), format!(".moefed-{}", run.study_id));
        if list_event_files(&directory)?.iter().any(|name| !name.ends_with(&suffix)) {
            directory = log_directory.join(format!("{}-{}", run.name, run.study_id));
            fs::create_dir_all(&directory)?;
        }
        let lock = File::open(&directory)?;
        if lock.try_lock().is_err() {
            bail!("another `moefed metrics` is writing to {}", directory.display());
        }
        let (names, mut written) = (list_event_files(&directory)?, Points::new());
        for name in &names {
            let contents = fs::read(directory.join(name)).with_context(|| format!("cannot read {name}"))?;
            std::iter::successors(Some(&contents[..]), |rest| replay_record(rest, &mut written)).for_each(drop);
        }
        // TensorBoard reads the files in the order of their names.
        let last_number =
            names.last().and_then(|name| name[FILE_PREFIX.len()..].split('.').next()?.parse::<u64>().ok());
        let number = (get_unix_millis() / 1000).max(last_number.map_or(0, |number| number + 1));
        Ok(Self {
            path: directory.join(format!("{FILE_PREFIX}{number:010}{suffix}")),
            file: None,
            written,
            _lock: lock,
        })
    }

    pub fn write_points(&mut self, points: &Points) -> Result<()> {
        let mut changes = Points::from_iter(points.iter().map(|(key, value)| (key.clone(), f64::from(*value as f32))));
        changes.retain(|key, value| self.written.get(key) != Some(value));
        let Some(first_step) = changes.keys().next().map(|(step, _)| *step) else { return Ok(()) };
        let mut records =
            if self.file.is_none() { encode_record(0, FILE_VERSION, b"brain.Event:2") } else { Vec::new() };
        // A reader ignores the first start, and expects the steps of a name to ascend.
        if self.written.is_empty() || self.written.keys().next_back().is_some_and(|(step, _)| *step >= first_step) {
            records.extend(encode_record(first_step, SESSION_LOG, &STATUS_START));
            changes = self.written.split_off(&(first_step, String::new())).into_iter().chain(changes).collect();
        }
        for ((step, name), value) in &changes {
            let value =
                [&encode_field(VALUE_TAG, name.as_bytes())[..], &[SIMPLE_VALUE], &(*value as f32).to_le_bytes()];
            records.extend(encode_record(*step, SUMMARY, &encode_field(SUMMARY_VALUE, &value.concat())));
        }
        self.written.extend(changes);
        let result = match &mut self.file {
            Some(file) => file.write_all(&records),
            None => File::create_new(&self.path).and_then(|file| self.file.insert(file).write_all(&records)),
        };
        result.with_context(|| format!("cannot write {}", self.path.display()))
    }
}
