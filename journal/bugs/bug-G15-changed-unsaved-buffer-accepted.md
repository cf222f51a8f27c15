# G15: changed unsaved buffer accepted

**Found by.** A model, as tester.

**Symptom.** PY-05: a changed non-persistent or integer buffer that the checkpoint lacks is not refused at `submit`.

**Cause.** `get_unbound_buffers` had only persistent floating-point buffers. They were also recorded again at each load, so a change
that one round refused was accepted in the next.

**Fix.** Every buffer that no load overwrites must keep the values of the first load. A cache, a step counter and a schedule make the same
writes and reads as a harmful offset, so no rule separates them: the script lists them in `transient_buffers`, and the refusal prints
that line. transformers' non-persistent buffers are exempt, because it recomputes them for longer sequences.

**Rejected.** Accepting a buffer that only grows would accept a memory bank. Restoring the buffers at each load would silently undo a late initialization.

**Test.** `test_changed_buffer_that_no_version_has_is_refused` and the four tests after it, in tests/system/own_loop/test_binding.py.
