# V18: `moefed receipts` omitted refusals

- **Found by** a model, as tester of suspected losses. It was known as N18.
- **Symptom.** A duplicate for an archived base was not listed, nor were duplicates beyond 16 for one base.
- **Cause.** Only `stale_base` refusals were recorded for an archived base. The limit bounds the state that a flooding site can add.
- **Fix.** From feature level 4 on, every refusal is recorded, also a duplicate for an archived base. Receipts are permanent on every
  node, so their rate is limited instead: beyond 32 for one base, one in 30 s, and a retryable 429 in between. A final 409 was rejected,
  because the client keeps the spool after one, and every later resume would fail.
- **Cost.** A site with over 32 such refusals waits up to 30 s for each further verdict. One that floods adds 2,880 receipts a day
  for each base, until it is suspended.
- **Tests.** Case V18, and crates/server/tests/simulated/receipts.rs. `flooding_site_adds_bounded_state_and_can_still_commit` expected
  a verdict for every duplicate and at most 32 receipts. It now expects a receipt for every verdict, 33 of them, and 429 for the rest.
