//! Frames over TLS on a non-blocking socket that is registered with an edge-triggered poll.

use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::os::fd::AsRawFd;

use anyhow::{Result, bail, ensure};
use mio::net::TcpStream;
use mio::{Interest, Poll, Token};

use crate::frame::{FrameBuffer, HEADER_BYTES, Header};
use crate::records::{RecordCipher, count_record_bytes};

/// A read buffer must exceed one TLS record.
pub const READ_BUFFER_BYTES: usize = 256 << 10;

enum RecordLayer {
    Rustls(Box<rustls::Connection>),
    Direct { sealer: Box<RecordCipher>, opener: Box<RecordCipher> },
}

pub struct Connection {
    pub stream: TcpStream,
    /// Set by the owner at a poll event, and cleared when a read has emptied the socket.
    pub is_readable: bool,
    records: RecordLayer,
    /// The incomplete record at the end of the last read.
    partial_record: Vec<u8>,
    output: Vec<u8>,
    written_bytes: usize,
    low_watermark_bytes: usize,
}

impl Connection {
    pub fn new(
        (stream, session): (std::net::TcpStream, rustls::Connection),
        use_rustls_records: bool,
        poll: &Poll,
        token: Token,
    ) -> Result<Self> {
        let records = if use_rustls_records {
            RecordLayer::Rustls(session.into())
        } else {
            let secrets = session.dangerous_extract_secrets()?;
            let (sealer, opener) = (RecordCipher::new(secrets.tx)?.into(), RecordCipher::new(secrets.rx)?.into());
            RecordLayer::Direct { sealer, opener }
        };
        let mut stream = TcpStream::from_std(stream);
        poll.registry().register(&mut stream, token, Interest::READABLE | Interest::WRITABLE)?;
        let (partial_record, output) = (Vec::new(), Vec::new());
        Ok(Self {
            stream,
            is_readable: false,
            records,
            partial_record,
            output,
            written_bytes: 0,
            low_watermark_bytes: 1,
        })
    }

    pub fn has_output(&self) -> bool {
        !self.output.is_empty()
    }

    /// Encrypts a frame into the output buffer.
    pub fn queue_frame(&mut self, header: Header, payload: &[u8]) -> Result<()> {
        let header = Header { payload_bytes: payload.len().try_into()?, ..header };
        let parts = [bytemuck::bytes_of(&header), payload];
        match &mut self.records {
            RecordLayer::Rustls(session) => {
                let byte_count = session.writer().write_vectored(&parts.map(IoSlice::new))?;
                ensure!(byte_count == HEADER_BYTES + payload.len(), "rustls accepted only {byte_count} bytes");
                while session.wants_write() {
                    session.write_tls(&mut self.output)?;
                }
                Ok(())
            }
            RecordLayer::Direct { sealer, .. } => {
                parts.into_iter().try_for_each(|part| sealer.seal_records(part, &mut self.output))
            }
        }
    }

    /// Writes up to `max_bytes` of the output buffer with one system call, and returns the bytes written.
    pub fn write_output(&mut self, max_bytes: usize) -> Result<usize> {
        let unwritten = &self.output[self.written_bytes..];
        let byte_count = match self.stream.write(&unwritten[..unwritten.len().min(max_bytes)]) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
            result => result?,
        };
        self.written_bytes += byte_count;
        if self.written_bytes == self.output.len() {
            self.output.clear();
            self.written_bytes = 0;
        }
        Ok(byte_count)
    }

    /// Reads into `buffer` with one system call, and returns the ciphertext for [`Self::decrypt_frame`].
    pub fn read_input<'a>(&mut self, buffer: &'a mut [u8]) -> Result<&'a [u8]> {
        let offset = self.partial_record.len();
        buffer[..offset].copy_from_slice(&self.partial_record);
        self.partial_record.clear();
        let length = match self.stream.read(&mut buffer[offset..]) {
            Ok(0) => bail!("the peer closed the connection"),
            Err(error) if error.kind() == ErrorKind::WouldBlock => offset,
            result => offset + result?,
        };
        self.is_readable = length == buffer.len();
        Ok(&buffer[..length])
    }

    /// Consumes `input` until `frame` is complete. The caller repeats the call until it returns `None`.
    pub fn decrypt_frame<'a>(
        &mut self,
        input: &mut &[u8],
        frame: &'a mut FrameBuffer,
    ) -> Result<Option<(Header, &'a [u8])>> {
        while let missing_bytes @ 1.. = frame.count_missing_bytes() {
            match &mut self.records {
                RecordLayer::Rustls(session) if session.wants_read() => {
                    if input.is_empty() {
                        break;
                    }
                    session.read_tls(input)?;
                    session.process_new_packets()?;
                }
                RecordLayer::Rustls(session) => {
                    let byte_count = session.reader().read(&mut frame.get_unfilled_bytes()[..missing_bytes])?;
                    frame.advance_length(byte_count);
                }
                RecordLayer::Direct { opener, .. } => {
                    if !opener.open_record(input, frame)? {
                        self.partial_record.extend_from_slice(std::mem::take(input));
                        break;
                    }
                }
            }
        }
        Ok(frame.take_frame())
    }

    /// Suppresses poll events until the rest of `frame` has arrived. It requires the direct record layer, because rustls
    /// does not report how much of a record it holds.
    pub fn set_low_watermark(&mut self, frame: &FrameBuffer) -> Result<()> {
        let byte_count = count_record_bytes(frame.count_missing_bytes()).saturating_sub(self.partial_record.len());
        if std::mem::replace(&mut self.low_watermark_bytes, byte_count) == byte_count {
            return Ok(());
        }
        let (descriptor, value) = (self.stream.as_raw_fd(), libc::c_int::try_from(byte_count)?);
        let (pointer, length) = ((&raw const value).cast(), size_of_val(&value) as libc::socklen_t);
        // SAFETY: `descriptor` is open, and `pointer` refers to the `length` bytes of `value`.
        let status = unsafe { libc::setsockopt(descriptor, libc::SOL_SOCKET, libc::SO_RCVLOWAT, pointer, length) };
        ensure!(status == 0, "cannot set SO_RCVLOWAT to {value}: {}", io::Error::last_os_error());
        Ok(())
    }
}
