# OP2: `cluster init` continues an undone restore that was once interrupted (open)

- **Found by** a model, as tester of the fix of ON3, which reopened this part of OE2.
- **Symptom.** A restore is interrupted and repeated on emptied nodes. The old disks return and publish a round. After `cluster init`,
  sites list their merged submissions of the old cluster as refused.
- **Cause.** The interrupted attempt leaves a `Restore` entry without a log, which `has_replaced_later_studies` takes for a possible study.
- **Still open.** No time remained to test a fix. ON3's fix stays, because that bug was a regression and this one is not.
- **Test.** Case OP2.
