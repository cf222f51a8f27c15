# H7: Released weights stayed on full disks

Found by a model, as tester of client histories under faults. After a replacement, an acknowledged round never published
although all old versions were released.

**Cause.** Moves used the reserve (see D3), and a compaction needed space for all live records of a segment.

**Fix.** Besides the fix of D3, a compaction copies from the end of the segment and truncates it after each step, so
space for one record suffices. The format is unchanged: recovery scans a segment without a footer.

**Test.** `compaction_needs_space_for_one_record_and_frees_what_was_reported_as_reclaimable` and
`confirmed_blobs_survive_a_crash_while_segments_are_truncated`.
