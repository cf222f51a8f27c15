# RC11: `renew-certificates` installs an invalid external certificate

- **Found by:** A model, as tester; reproduced by another model.
- **Symptom:** With an empty file, or a certificate whose key was not replaced, the command succeeds and overwrites every node's API
  certificate. A running node keeps the previous one, and cannot start again.
- **Cause:** The files of `[api_certificate]` were copied without a check.
- **Fix:** The renewal first checks that TLS accepts the certificate with its key. It does not check the names, the issuer or the dates.
- **Test:** `renewal_in_a_copy_does_not_install_the_certificate_of_the_original_directory`.
