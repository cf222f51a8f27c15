# C17: hospitals drown clinics (open)

**Found by.** A model, as tester.

**Symptom.** Hospitals that send 0.1% of their tokens to an expert reverse the update of three clinics that send it all of theirs.

**Cause.** The merge weighs by tokens, as promised. This covers S1 and N3.

**Fix.** Attempted, and not kept. A site omitted each expert with under a quarter of its layer's token-weighted mean count.

    python -m experiments.incidental_experts.run 0.25 --output omit.jsonl --scenario classes --methods default --sites 19 --seeds 0 1

| Rare task | Rule | Rare accuracy of version 12, four runs | Mean | Common, mean |
|---|---|---|---|---|
| modality | Default | 93.0, 87.2, 92.0, 86.7 | 89.7 | 96.3 |
| modality | Omit | 92.0, 92.0, 90.6, 90.2 | 91.2 | 96.1 |
| classes | Default | 0.0, 0.0, 31.5, 0.0 | 7.9 | 96.4 |
| classes | Omit | 1.9, 0.0, 4.6, 0.0 | 1.6 | 96.4 |

The modality rose in two pairs and fell in two, which four pairs cannot tell from noise. The rare classes are not learned either way.
They belong to a common modality, so their experts are probably some hospitals' main ones, which no such rule omits. The rule would
also leave an expert untrained if every site used it incidentally.

Not measured: other thresholds, 40 or 400 sites, the private loop, and examples/language_model.

**Test.** Case C17 of tests/known_bugs, expected to fail.
