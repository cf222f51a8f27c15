# UQ1: one brief delay makes the status name a healthy node as slow for a minute or more

- **Found by** the simulation's `--restores` mode, in 6 of 10,000 seeds at 71b83dd7: 7001596, 7004167, 7006378, 7006894, 7007816
  and 7008216.
- **Symptom.** Within a second of the restore, a healthy node is named as slow (M4), and no status within 60 s is free of problems.
  Seeds 7004167 and 7008216 end with "has not caught up with the ledger", but the panic shows only the last status. In them a node was
  slow for 60 s and 54 s. The links still lose and delay messages, and one failed read barrier of a probe suffices for that text.
- **Cause.** A node repeats its report for a second after its last sample, and the leader adds 6 s at each tick of 150 ms. So reports
  for 1.5 s make a node slow for a minute. An idle cluster has no later samples.
- **Fix.** A node is slow for at most 30 s, unless it is also reported at least 6 s after the first report. The leader keeps the tick
  count, so that such a report restores the whole duration. The detection is unchanged, so M4 stays open.
- **Test.** `reports_for_three_seconds_make_a_node_slow_for_30_seconds` and the next two in crates/server/src/slow_nodes.rs.
- **Cost.** If uploads expose a slow node for less than 6 s and then pause for 30 s to two minutes, it must be recognized again, which
  costs a site about a second. The heartbeat has one more optional field.
