# M1: a punctual site was deferred after an isolation

- **Found by** the simulation's `--punctuality` mode, in 6 of 3,000 seeds at 5e415b3: 91000657, 91001485, 91001934, 91002299, 91002386
  and 91002550.
- **Symptom.** In the replay of each, the deferred site has a chunk refused for `upload_memory_bytes`, and commits 5 to 7 s later.
- **Cause.** An isolated node lacked the manifest, so it reserved 4 MiB for each chunk without a `Content-Length`. The retry hint of a
  refusal of that size was up to 5 s, and the close takes an upload for abandoned after 2 s without a request.
- **Fix.** 2aee97ff bounds the hint at 1.2 s.
- **Test.** `retry_hint_of_the_largest_chunk_is_shorter_than_the_idle_timeout_of_a_close` in crates/server/src/admission.rs.
- **Cost.** A site repeats a large refused chunk sooner.
- **Measured.** None of the 2,000 seeds from 91000000 fails at f26a31d. At 5e415b3, three of them failed in this way.
