# D10: A node confirmed chunks in a deleted file

Found by a model, as tester of disks and membership. An acknowledged chunk was on one disk.

**Cause.** The segment stayed open after its deletion.

**Fix.** After each fsync the writer checks that the path still exists, and a failed read closes its segment. Cost: one
`open` for each batch.

**Test.** `damaged_stores::chunk_in_a_deleted_segment_does_not_count_as_durable`.
