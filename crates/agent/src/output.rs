//! What a sandboxed program prints. It may quote records, so it stays out of the system's journal.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

const TAIL_BYTES: usize = 8 << 10;
/// A full log replaces the previous one, whose name ends in `.1`.
const MAX_LOG_BYTES: u64 = 4 << 20;

#[derive(Default)]
pub(crate) struct Output {
    tail: Vec<u8>,
    log: Option<(PathBuf, File)>,
    is_printed: bool,
}

fn open_log(path: &Path) -> io::Result<File> {
    File::options().create(true).append(true).mode(0o600).open(path)
}

impl Output {
    pub fn open(log_path: PathBuf, is_printed: bool) -> io::Result<Self> {
        let file = open_log(&log_path)?;
        Ok(Self { tail: Vec::new(), log: Some((log_path, file)), is_printed })
    }

    /// A failed write must not stop the program.
    pub fn append(&mut self, text: &[u8]) {
        self.tail.extend_from_slice(text);
        self.tail.drain(..self.tail.len().saturating_sub(TAIL_BYTES));
        if self.is_printed {
            _ = io::stderr().write_all(text);
        }
        if let Err(error) = self.append_to_log(text) {
            tracing::warn!(%error, "cannot write the program's log; its further output is not stored");
            self.log = None;
        }
    }

    fn append_to_log(&mut self, text: &[u8]) -> io::Result<()> {
        let Some((path, file)) = &mut self.log else { return Ok(()) };
        if file.metadata()?.len() + text.len() as u64 > MAX_LOG_BYTES {
            std::fs::rename(&*path, path.with_added_extension("1"))?;
            *file = open_log(path)?;
        }
        file.write_all(text)
    }

    pub fn get_tail(&self) -> String {
        String::from_utf8_lossy(&self.tail).into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn endless_output_takes_two_logs_and_a_tail() {
        let directory = tempfile::tempdir().unwrap();
        let mut output = Output::open(directory.path().join("output.log"), false).unwrap();
        (0..200).for_each(|_| output.append(&[b'x'; 64 << 10]));
        output.append(b"last line");
        let sizes = directory.path().read_dir().unwrap().map(|entry| entry.unwrap().metadata().unwrap().len());
        assert_eq!(sizes.filter(|size| *size <= MAX_LOG_BYTES).count(), 2);
        assert!(output.get_tail().len() == TAIL_BYTES && output.get_tail().ends_with("last line"));
    }
}
