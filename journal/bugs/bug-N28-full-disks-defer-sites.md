# N28: Full disks cost punctual sites a round

Found by a model that read the journal. A site that was refused shortly before the deadline was deferred.

**Cause.** The time until space was freed did not count as a delay of the cluster.

**Fix.** It counts while the leader has a release that will end the shortage. A wait for the eviction of other uploads,
of up to 12 s, does not count, because a site can cause it.

**Test.** `full_disks::close_waits_for_a_punctual_site_while_space_is_freed`.

The wait for an eviction was fixed later as N28b: `tests/known_bugs/nodes/eviction_wait_defers_punctual_site.py`.
