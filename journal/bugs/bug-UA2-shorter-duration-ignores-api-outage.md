# UA2: A shorter duration for the next round makes the close ignore an API outage

**Found by.** A model, as tester.

**Promise.** CORE-09, and OPS-20: a duration applies from the next round.

**Symptom.** In a round of 20 s, `round_duration` is set to 4 s. The API ports are then unreachable until 3 s after the deadline, and a
punctual site is deferred. Without the change it is accepted.

**Cause.** `run_api_probes` in `crates/server/src/controller/api_probe.rs` computes `max_outage` from `settings.round_duration`, not from
the period of the open round (`get_max_period`).

**Fix.** It uses `get_max_period`, as the other timeouts of a round do. There is no cost.

**Script.** `tests/known_bugs/recovery/shorter_duration_ignores_api_outage.py`.
