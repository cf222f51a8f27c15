//! Lengths in stored and sent records have 32 bits. One that does not fit stops the process before anything is written.

use std::io::{self, Write};

/// The most bytes in a string, and the most items in a collection.
pub const MAX_LENGTH: usize = u32::MAX as usize;

/// Converts the length of a field. Input is bounded before it is encoded, so a greater length is a programming error.
#[track_caller]
pub fn narrow_length(length: usize) -> u32 {
    u32::try_from(length).unwrap_or_else(|_| panic!("a length in a record is {length}, expected at most {MAX_LENGTH}"))
}

/// Checks the lengths that `rmp_serde` truncates without an error. It passes each string to one `write_all`, and makes
/// at least one such call for each item of a collection.
pub(crate) struct CheckedWriter<W> {
    writer: W,
    write_count: usize,
}

impl<W> CheckedWriter<W> {
    pub fn new(writer: W) -> Self {
        Self { writer, write_count: 0 }
    }
}

impl<W: Write> Write for CheckedWriter<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_all(bytes).map(|()| bytes.len())
    }

    fn write_all(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.write_count += 1;
        narrow_length(bytes.len().max(self.write_count));
        self.writer.write_all(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.writer.flush()
    }
}

#[cfg(test)]
mod tests {
    use serde::{Serialize, Serializer};

    use super::*;

    /// Its pages are never touched, so it takes no memory.
    struct Zeros(usize);

    impl Serialize for Zeros {
        fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
            serializer.serialize_bytes(&vec![0; self.0])
        }
    }

    #[test]
    #[should_panic(expected = "a length in a record is 4294967296, expected at most 4294967295")]
    fn byte_string_of_4_gib_is_not_truncated() {
        crate::encode_record(1, &Zeros(MAX_LENGTH + 1));
    }

    #[test]
    fn message_may_exceed_4_gib_if_each_string_fits() {
        let mut writer = CheckedWriter::new(io::sink());
        assert!(rmp_serde::encode::write_named(&mut writer, &[Zeros(MAX_LENGTH), Zeros(MAX_LENGTH)]).is_ok());
    }

    #[test]
    #[should_panic(expected = "a length in a record is 4294967296")]
    fn collection_of_2_to_the_32_items_is_not_truncated() {
        let mut writer = CheckedWriter { writer: io::sink(), write_count: MAX_LENGTH - 3 };
        rmp_serde::encode::write_named(&mut writer, &[1u8, 2, 3]).unwrap();
    }
}
