# A7: one site saturated all nodes with 50 KB/s of chunks

- **Found by** a model, as tester of the HTTP API.
- **Symptom.** 1,000 copies of an invalid 80-byte chunk of a 2 MiB stripe, once a second, delayed 8 s rounds by 3 to 4 s.
- **Cause.** A site's share counted body bytes, not decoding work, and that work waited in the queue whose age is the cluster's
  delay.
- **Fix.** A site may have 8 MiB of decoded chunks in progress on each node. Further ones wait outside that queue, and an invalid
  chunk keeps its part for 250 ms. The script's last three rounds then closed 1 to 2 ms late.
- **Test.** `repeated_invalid_chunks_take_only_the_decoding_share_of_their_site` in crates/server/tests/simulated/close_delay.rs.
- **Cost.** It limits the rate of a single site on a fast link. That was not measured.
