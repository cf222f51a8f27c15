# N11: a response without a stream window had no timeout

- **Found by** a model that read the journal. docs/api.md stated it as a limit.
- **Symptom.** An HTTP/2 client that withheld its window still held its share of the download memory after 130 s.
- **Cause.** The only timer was the kernel's, which a client that reads its socket never triggers.
- **Fix.** A connection closes if a response stays unsent for 45 s in which the connection sends under 64 KiB. A client that keeps
  reading other data faster than that keeps its share, like any slow reader.
- **Test.** `response_without_a_stream_window_closes_its_connection` in crates/https-server/tests/https.rs.
