# S19: an expert without an upload turn loses that round's training

- **Found by** a model, in the review of documented limits.
- **Symptom.** If a site cannot upload every trained expert, no version receives the others' training of that round. The receipt
  lists them.
- **Cause.** Only progress below the floors was carried.
- **Fix.** The training of an expert without a turn is carried too, and is sent by the rule of [carried
  progress](../carried-progress.md). It is stored after the spool, so it delays no upload. With 2 turns for 8 experts, one site and
  12 rounds on synthetic data, the mean held-out loss of five seeds fell from 0.52 to 0.48; one seed was unchanged.
- **Costs and limits.** Each such expert takes its f32 size on disk, twice during an upload, and 0.15 to 0.3 s for 40 MB before
  `submit` returns. Its router gets the protection of a layer with a carried expert. That round's training is still discarded if
  the disk lacks room or the process ends before it is stored. Experts outside the working set ran on an older version, and rare
  words' rows are below the floors, so both are still discarded.
- **Test.** `test_training_without_a_turn_is_published_later_if_the_disk_has_room`, and case S19 of tests/known_bugs.
