# T32: placeholders of missing images counted as records

- **Found by** a model, as tester of training.
- **Symptom.** The one real image was published with a cosine of 1.0.
- **Cause.** A branch credited every row whose output had a gradient.
- **Fix.** A row whose input is zero, or equals that of most rows, counts only if the branch receives nothing else on any rank.
- **Test.** `test_placeholders_of_missing_images_are_no_records`,
  `test_rank_with_only_placeholders_adds_no_records_to_a_rank_with_data`.
- **Limits.** Placeholders with noise added are not recognized.
- **Cost.** It adds work to training steps, which was not measured.
