# UC5b: a site before 0.3.1 keeps `accepted` for a discarded round

- **Found by:** A model, as the remainder of UC5.
- **Promise:** OPS-09, BR-13: submissions after the restored backup answer `stale_base`.
- **Symptom:** As in UC5, with a site of release 0.3.0 and a `--version` that is under 3 above the last published version.
- **Cause:** That release refuses only the stored receipts of rounds below the restored version.
- **Test:** Case UC5b, which is expected to fail.
- **Why it is open:** The rule is in the released program, and no fix was tried. The node could demand a margin, but it knows only a lower
  bound of the last published version, and it would refuse restores that are correct for current sites. The default version has the margin.
