# A6: the expected noise revealed another site's token counts

- **Found by** a model, as tester of the API.
- **Symptom.** A site declared a deviation of 2^20, and solved the answer of `PUT /v1/privacy` for six counts, exactly.
- **Cause.** The estimate was an exact function of the caller's declaration and the other sites' figures.
- **Fix.** Counts enter it as the nearest power of two, and other sites' deviations with four significant bits. Rounding only the
  result would have allowed a search with successive declarations.
- **Test.** `merged_noise_is_the_same_for_peers_whose_counts_are_close` in crates/ledger/tests/ledger/privacy.rs.
- **Cost.** The estimate is approximate. A site can still learn the order of magnitude of the other sites' noisy counts for an expert.
