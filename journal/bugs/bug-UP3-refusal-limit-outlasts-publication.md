# UP3: the rate limit on refusals kept a site waiting after the next version was published

- **Found by** the simulation's `--quantized` mode: seed 7005580 at 71b83dd7.
- **Symptom.** With `max_staleness` 0, broken links delay a publication by 3 s, during which the latest version is a stale base. A site
  submits a new delta for it every 40 ms, and gets 429 after 33 refusals. It has no acknowledgement 17 s after the publication.
- **Cause.** The limit of V18 admits one further refusal in 30 s. The site repeats its begin until it has a verdict, and only then syncs.
- **Fix.** A publication lets each history take one more refusal at once. The limit exists only from feature level 4 on.
- **Cost.** A flooding site adds one more receipt for each publication and each base that is not archived.
- **Test.** `rate_limited_site_gets_its_refusal_after_a_publication` in crates/ledger/tests/ledger/late_refusals.rs.
