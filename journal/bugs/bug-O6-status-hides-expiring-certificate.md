# O6. An incomplete renewal silenced the expiry warning

- Found by: a model, as tester of the operator's tools.
- Symptom: With empty certificate files, `moefed status` printed "No problems." while the nodes served certificates that expired within a day.
- Cause: The expiry came from the files, although a listener keeps its previous certificates while any of its files is invalid.
- Fix: A node remembers the last expiry that it read, and postpones it only if all files of the listener are valid and the key matches. It reads them at its start, for each status or metrics request, and every 6 hours, so it misses a certificate that was installed and damaged between two reads.
- Test: `repeated_commands::status_warns_of_the_certificate_in_use_after_an_incomplete_renewal` (end to end).
- Cost: Each status or metrics request also parses two private keys.
