# N1b: old nodes that nobody has reached acknowledge a site with its old kit (open)

- **Found by:** A model, as tester.
- **Symptom:** Replaced nodes that the restored cluster has never reached acknowledge a submission that no model receives.
- **Cause:** Neither these nodes nor the site have received any message that followed the restore.
- **Fix:** None is possible. Their disks and messages are the same as after a power loss of the whole cluster, when they must resume unaided
  and acknowledge. A lease would have to expire during such an outage, so it would need an operator after each one and a correct clock. A
  restore that waits for the old majority could not recover from its loss, which is its purpose.
- **Test:** Case N1b, expected to fail.
- **Cost and limits:** Empty the old disks before they return, and send the new kits.
