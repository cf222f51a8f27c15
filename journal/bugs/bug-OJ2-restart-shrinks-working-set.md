# OJ2: a restart in another weights format shrinks the working set

- **Found by:** a model, as tester of OB3's fix, which caused it. No release has it.
- **Promise:** PY-10: the working set has every expert if their changes download in time.
- **Symptom:** A site is killed after a quantized download, and restarts on a faster link. It sends 2 of 8 experts.
- **Cause:** `_find_resumed_working_set` (python/moefed/torch/loop/session.py) left out the outdated experts. In f32, these include every
  rounded one.

**Fix.** With `"auto"`, the round keeps its format, as OJ3 describes. If the script sets another format, the working set is chosen again.

**Test.** The case, and `test_restart_after_a_quantized_download_keeps_the_working_set` in python/tests/test_resumed_rounds.py.
