# XE5: the leader changed to a set of voters whose majority had just crashed

**Found by.** A model, with seed 9007759 of the simulation at 17cc281.

**Symptom.** Two of five voters crashed, and a third node was removed within 0.4 s. The ledger stopped, although three voters ran.
Only the end resembles V14: one of the two restarted, found no leader, and waited for the other.

**Cause.** A node counts as responding for an election timeout after its last acknowledgement. The leader therefore began a change to
three voters that included both crashed ones, and a joint configuration needs a majority of each set.

**Fix.** Before it changes the voters, the leader waits until a majority of the new set acknowledges a new message.

**Test.** `voters_do_not_shrink_to_a_set_whose_majority_has_just_crashed` in crates/server/tests/simulated/membership.rs.

**Cost and limits.** A change of the voters begins at least 100 ms later. Two of three voters that crash after that check still stop the ledger.
