# O18b: run leaves worker with sigterm handler (open)

**Found by.** A model, as tester.

**Symptom.** O18b: after SIGKILL, `moefed run -- torchrun ...` leaves a worker running that ignores SIGTERM.

**Cause, by reading.** `guard_process_group` in `child_guard.rs` kills torchrun after 5 s, before torchrun kills its workers, which are in
other process groups.

**Fix.** There was no time to try one.

**Test.** Case O18b of tests/known_bugs, expected to fail.
