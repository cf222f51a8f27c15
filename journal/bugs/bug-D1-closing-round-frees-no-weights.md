# D1: A closed round on full disks never published

Found by a model, as tester of disks and membership. The leader released every old version, and no node deleted a byte.

**Cause.** While a round was closing, every weights blob counted as a possible result.

**Fix.** Only a hash that this process has merged counts, or any hash of a changed stripe that it has yet to merge,
which protects a result that an earlier process reported. The script publishes after 3.5 s.

**Test.** `full_disks::released_versions_are_deleted_while_a_round_is_closing`.
