# L5b: the close ignores an outage that only sites see (open)

- **Found by** a model, as developer of the fix of [L5](bug-L5-close-ignores-api-outage.md).
- **Symptom.** A firewall drops a site's connections from 3 s before the deadline until 2 s after it. The punctual site is deferred.
- **Cause.** The nodes' own probes do not pass that firewall.
- **Still open.** No change was tried. The nodes receive exactly the same requests as if the site had been late, and P9 forbids a wait
  for that. A fix needs a trusted probe outside the firewall.
- **Test.** `close_waits_for_an_outage_of_a_firewall_that_only_sites_pass` in crates/server/tests/simulated/close_delay.rs is expected to fail.
