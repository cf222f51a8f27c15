# N29: a node's memory grows

- **Found by** a model, in the review of documented limits.
- **Symptom.** It rose from 126 to 229 MB over 1,200 rounds of a 2 MB model, and then levelled. See [tuning.md](../tuning.md).
- **Measured again** at 71b83dd7, with the control of [soak.md](../soak.md) for 2,000 rounds: one run of a development build on a loaded machine.

  | Largest node's peak MB in the 100 rounds up to | 100 | 300 | 600 | 1,000 | 1,200 | 1,500 | 1,800 | 2,000 |
  |---|---|---|---|---|---|---|---|---|
  | Resident memory | 159 | 190 | 224 | 201 | 204 | 219 | 242 | 224 |

- **Result.** Memory rises for 600 rounds, and then varies between 201 and 242 MB. That fits the allocator's retention, and shows no leak.
  One of about 20 KB a round would be within that variation. There is no soak at full size.
- **Test.** None, because there is no failure to show.
