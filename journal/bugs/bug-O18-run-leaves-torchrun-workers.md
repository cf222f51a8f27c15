# O18: run leaves torchrun workers

**Found by.** A model, as tester.

**Symptom.** After SIGKILL, `moefed run -- torchrun ...` leaves the site's worker processes running.

**Cause, by reading.** the guard kills only the site's process group with SIGKILL (crates/provision/src/child_guard.rs:25); torchrun starts
its workers in sessions of their own.

**Fix.** The guard sends SIGTERM, on which torchrun ends its workers, and SIGKILL after 5 s, as Ctrl-C does. O18b covers a worker in another
process group that ignores SIGTERM.

**Test.** `test_sigkill_lets_a_launcher_end_its_workers_in_other_process_groups` in python/tests/test_run.py, and case O18 of tests/known_bugs.
