# OB5: a resumed checkpoint merges the rounding error of a quantized download

- **Found by:** a model, as tester.
- **Promise:** SITE-13: a rounded download affects only the site's copy.
- **Symptom:** A restarted script calls `load_latest`, so its round has exact weights, and restores a checkpoint that was trained from
  rounded ones. The published update differs from the training by 27% of its norm.
- **Cause:** As in OB3, the step log knows only the version, and not the loaded weights.

**Fix.** OB2's fix refuses the checkpoint.

**Cost.** The site must train that round again from the loaded weights.

**Test.** The case, which accepts this refusal.
