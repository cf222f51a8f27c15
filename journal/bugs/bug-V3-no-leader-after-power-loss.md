# V3: no leader after power loss

**Found by.** A model, as tester.

**Symptom.** All nodes lose power during a change of the voters, and all return with intact disks. The ledger must resume unaided.

**Cause.** The most recent voter's log ended in a joint membership, and became everyone's floor. Its holder needed the votes of the
incoming learners, which refused because they held an entry of a later leader. That leader lacked the membership.

**Fix.** A report has the last entry of each recent ballot, and `lower_floor` (crates/consensus/src/recovery/rule.rs) uses that of the
most recent learner. Every committed entry is at most the floor, so its ballot is below the later leader's. By leader completeness it
is in that leader's log, and so in the learner's. The learner's last entry up to the floor's ballot is therefore a floor too, and the
later leader reaches it. A learner of an earlier release reports no such entries, and leaves the floor as it was.

**Tests.** Case V3. The model check has the rule in all its configurations, and
`floor_is_reachable_only_without_the_entries_that_a_later_leader_lacked` finds the unreachable floor without it.
