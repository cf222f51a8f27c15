//! A TLS 1.3 record layer without allocations or copies, which takes over the keys of a rustls handshake.
//!
//! It handles application data only: no alerts, key updates or padding. A record must not span two frames. The sites
//! always use rustls, so every run checks that the two interoperate.

use anyhow::{Result, bail, ensure};
use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use rustls::ConnectionTrafficSecrets;
use rustls::crypto::cipher::{self, Iv, make_tls13_aad};

use crate::frame::FrameBuffer;

const MAX_PLAINTEXT_BYTES: usize = 16 << 10;
const RECORD_HEADER_BYTES: usize = 5;
const TAG_BYTES: usize = 16;
/// The content type and the tag.
const TRAILER_BYTES: usize = 1 + TAG_BYTES;
const APPLICATION_DATA: u8 = 23;

/// Returns the size of the fewest records that hold `plaintext_bytes`.
pub fn count_record_bytes(plaintext_bytes: usize) -> usize {
    plaintext_bytes + plaintext_bytes.div_ceil(MAX_PLAINTEXT_BYTES) * (RECORD_HEADER_BYTES + TRAILER_BYTES)
}

/// One direction of a connection.
pub struct RecordCipher {
    key: LessSafeKey,
    iv: Iv,
    sequence_number: u64,
}

impl RecordCipher {
    pub fn new((sequence_number, secrets): (u64, ConnectionTrafficSecrets)) -> Result<Self> {
        let ConnectionTrafficSecrets::Aes128Gcm { key, iv } = secrets else { bail!("the cipher is not AES-128-GCM") };
        Ok(Self { key: LessSafeKey::new(UnboundKey::new(&AES_128_GCM, key.as_ref())?), iv, sequence_number })
    }

    fn create_nonce(&mut self) -> Nonce {
        self.sequence_number += 1;
        Nonce::assume_unique_for_key(cipher::Nonce::new(&self.iv, self.sequence_number - 1).0)
    }

    /// Appends the records of `plaintext` to `output`.
    pub fn seal_records(&mut self, plaintext: &[u8], output: &mut Vec<u8>) -> Result<()> {
        for fragment in plaintext.chunks(MAX_PLAINTEXT_BYTES) {
            let (nonce, header) = (self.create_nonce(), make_tls13_aad(fragment.len() + TRAILER_BYTES));
            output.extend_from_slice(&header);
            self.key.seal_out_of_place_append(nonce, Aad::from(header), fragment, &[APPLICATION_DATA], output)?;
        }
        Ok(())
    }

    /// Decrypts the first record of `input` into `frame`. Returns false if that record is incomplete.
    pub fn open_record(&mut self, input: &mut &[u8], frame: &mut FrameBuffer) -> Result<bool> {
        let Some((header, body)) = input.split_first_chunk::<RECORD_HEADER_BYTES>() else { return Ok(false) };
        let body_bytes = usize::from(u16::from_be_bytes([header[3], header[4]]));
        let Some((body, rest)) = body.split_at_checked(body_bytes) else { return Ok(false) };
        ensure!(body_bytes >= TRAILER_BYTES, "a record of {body_bytes} bytes is shorter than its trailer");
        let (nonce, (ciphertext, tag)) = (self.create_nonce(), body.split_at(body_bytes - TAG_BYTES));
        let plaintext = &mut frame.get_unfilled_bytes()[..ciphertext.len()];
        self.key.open_separate_gather(nonce, Aad::from(header), ciphertext, tag, plaintext)?;
        ensure!(plaintext.last() == Some(&APPLICATION_DATA), "the record's content type is not application data");
        frame.advance_length(ciphertext.len() - 1);
        *input = rest;
        Ok(true)
    }
}
