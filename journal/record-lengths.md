# Lengths that cannot wrap

Written by a model.

`rmp_serde` casts every length to 32 bits. A snapshot held the ledger's state as one byte string, so a state of 4 GiB and 1,000 bytes came
back as 1,000 bytes, under a valid checksum, after which the log was purged.

| Option | Result |
|---|---|
| Refuse any message above 4 GiB | One line, but every node would stop at the same snapshot, for good |
| Wrap the `Serializer`, and check each length | About 30 forwarding methods |
| Check in the writer (chosen) | A string reaches it in one call, and each item of a collection in at least one, so two comparisons cover all lengths |

The snapshot splits a larger state into parts. Below 4 GiB its bytes are unchanged. Hand-written length prefixes use `narrow_length`.
The split is tested with small parts; no cluster has run with such a state.

## N7

Two of three full-size runs of `benchmarks/node_peak.rs` did not publish, because the benchmark punched holes into the segments from which a
replica fetches the copies that it missed. The holes are now an option, and a run with them ends after the upload.
