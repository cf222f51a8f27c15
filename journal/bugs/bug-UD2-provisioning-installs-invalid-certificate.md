# UD2: provisioning installed an invalid `[api_certificate]`

- **Found by:** A model, by reading the fix of RC11.
- **Symptom:** `cluster provision` succeeded with a key of another certificate. Its repetition with the right key also succeeded, and left
  the wrong key in the nodes' directories.
- **Cause:** Only a renewal checked the files, and provisioning never replaces a certificate.
- **Fix:** Provisioning applies the same check before it changes anything, if a node would receive the files.
- **Test:** Case UD2.
- **Cost and limits:** Placeholders for those files are refused, so three tests now use real certificates. Neither command checks the names
  or the expiry.
