# Timelines: ancestry from the backup alone

A model wrote this entry. All data in its tests is synthetic. It replaces the designs in [restore.md](restore.md) and
[next-study.md](next-study.md) wherever they use the operator's history, whose code is in commit 565a8f95.

## The problem

Up to 0.3.1 the operator's directory kept a copy of every ledger's action log. A restore, `study start` and a second `cluster init`
ordered those logs by epoch, incarnation, position and wall time, to decide which actions to repeat and which earlier cluster the new
one continued. Sites then rewrote stored receipts to match. That was a second replicated log without consensus, in 1,775 lines, and
any rollback of disks or copy of the directory was a new input for it. Eight rows of the known issues were remainders of its fixes,
and most of them silently gave a site the wrong verdict.

The history answered three questions. Each now has an answer that needs no order.

| Question | Now |
|---|---|
| Which rounds does the new cluster continue? | Those of the backup. A study and `cluster init` continue none |
| Which tokens must not work? | The union of two sets that only grow |
| Which other actions should be repeated? | The operator decides, from a list, before any site is served |

## Decisions

**The timeline's id is ledger state.** The consensus layer's incarnation id is also random for each restore, and reusing it needed no
field. But no earlier backup has it, and several studies in one ledger would share one. A timeline from below feature level 5 has its
initial version as its id, so old ledgers, backups and sites derive the same ancestry without a migration. Random ids have the top bit set.

**The ledger stores the timeline in each receipt.** Deriving it from the round when a node answers needs no state, and is right for
acknowledgements. A refusal has no round: it would change its timeline at each restore, or be taken for the verdict of a timeline that
has the submission. Receipts without the field are never rewritten; `is_in_model` finds their timeline by the base.

**A site has a directory for each study, not for each timeline.** With one for each timeline, a restore would empty the cache, which is
10 GB at the real size and valid by its hashes, and an open site would have to change directories under its uploads. The directory is
named by the study's first timeline. The first study stays at the top of the state directory, so nothing is migrated, a site that has
never connected needs no id, and 0.3.1 can still open it.

**The ledger keeps the revoked hashes too.** My first design had them only in the directory. It missed a token that another directory
issued, backed up and replaced between two commands of this one. The set costs 32 bytes for each revocation or rotation.

**Only the restoring operator is served before the confirmation.** Refusing only sites would let an operator or an auditor whom another
directory had revoked use the cluster, and confirm it. Sites get a retryable error, so running sites of either release just continue.

**An attempted revocation holds.** It is recorded before the first request, and only the cluster's refusal removes it. 0.3.1 dropped it
once a later copy of the log lacked it, which needed the clock. Now every command warns until the operator repeats it.

**Doubt revokes.** Two different tokens of which neither is known to be older are both revoked, and a suspension on either side stays.
Each costs one command, and the restore's output shows it.

**A rotation issues a token.** The directory kept copies of each kit's `[privacy]` section, to rebuild deleted kits, and could not know
of an edit that it had not read. It no longer rebuilds a kit unless asked to, and then in the strictest mode.

## Wrong guesses

I ran the 175 process cases of 0.3.1 that use backups, restores, studies or accounts against the new code, with the confirmation added.
Most failures asserted the deleted behavior. Three were my faults:

| Case | My assumption | Correction |
|---|---|---|
| E3 | Any operator token in the directory may authenticate the first request to empty nodes | A revoked operator's old copy then restored with a colleague's token. Only those that the record has as active count |
| O10 | A rolled-back cluster's account is outdated, so it can be ignored | Its revocation may be newer than the directory's token, so it revokes that too |
| SD2 | An old history has every rotation | Release 0.1.0 writes one only to the inventory |

Reading the code found a fourth: if 0.3.1 joined the next study in a state directory that this release had used, this release took
that spool for an ended study's and deleted it. `restores`, which both releases write, now shows that the position is outdated.

## The rows that stay

| Row | Why no fix exists |
|---|---|
| N1b: replaced nodes that nothing has reached acknowledge a site with its old kit | No message from after the restore reaches the nodes or the site, so they cannot tell it from a healthy cluster. Only a lease from outside would stop them, and its expiry would stop healthy clusters |
| N9b: an emptied node with a read-only configuration accepts a rotated token | It has no byte from after the rotation |
| N2: a revocation from elsewhere, after the backup and this directory's last command | No surviving record has it. Its token now works only if the operator confirms without repeating it |
| S13b: the site, its key's directory and the cluster are rolled back together | Every record of the later charges is gone |
| N20c: a restore on new machines after an unrecorded one that began ahead of the clock | No record and no clock has that version. Sites refuse the lower one, with an error that names both |
| UC2c: both the receipts and the round's record are lost | Any verdict would be a guess, so the cluster gives an error until `backup repair` |
| YE1, SG1b: a node without a ledger after an undone restore | It cannot tell an undone restore from returning old disks, so it refuses, and the status names the remedy |

UA15b and YB5b give no wrong answer: the first repeats a refusal in a list or delays it, and the second repeats a download.
