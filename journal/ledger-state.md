# What the ledger keeps in memory, and what it archives

## The problem

A site that lost a reply must get the same receipt "however much later". Keeping all receipts in the state machine makes
every snapshot grow without limit: 400 sites and 35,000 rounds a year are 14 million receipts, about 2 GB at some 150
bytes each (arithmetic, not measured). The state machine is also pure, so it cannot read a disk while it applies an entry.

## Options

| Option | For | Against |
|---|---|---|
| All receipts in the state | Trivial | Snapshots and learners' catch-up grow for ever |
| An embedded database that `apply` reads | Lookup by id alone | `apply` does I/O; a second store must be repaired, snapshotted and simulated |
| Forget after N rounds | Bounded | Breaks the promise: an old acknowledged id would be refused as stale |
| **Archive by base version** | Bounded, pure | A lookup must name the base |

The last works because of one fact: once a base is stale, nothing about it can change. No submission for it can be
acknowledged, so its receipts are immutable and any node can answer from its own copy, without the log. `min_base` never
decreases for this reason, even when an operator raises `max_staleness`. Every client knows its submission's base, so
`?base_version=` costs nothing.

`state_size_levels_off_over_hundreds_of_rounds` checks that the encoded state after 400 rounds is within 2% of that after
20. What still grows is consensus's map from archive key to hash: two keys a round and one an action.

The first version split each base's record into 16 partitions by site, so that a lookup decoded a sixteenth of it.
Consensus stores one file and one index entry per record, which made that 17 files a round. It is one record per base now,
and the server keeps the last four decoded, since late sites all ask for the same base.

## Final verdicts with bounded state

A flooding site can invent any number of manifests, and each verdict must be final. The refusals fall into two classes:

- `duplicate` and `stale_base` follow from facts that never change. They are recorded for operators while there is room,
  and derived otherwise.
- `superseded`, `expired` and `unknown_base` cannot be derived. `unknown_base` was the surprise: unrecorded, the same id
  would be refused now and accepted after the next publication. These are always recorded, and a site past its limit gets
  an error, which is not a verdict, instead of an eviction.

The property test runs random sequences of begins, commits, closes, reverts and membership changes. It applies each command
twice, and checks that no receipt ever changes and that the round records hold exactly the acknowledged submissions.

## Revert

Waiting for the open round's deadline would let more submissions build on the bad weights. Instead the revert's entry raises
`min_base` to the revert's own round at once, which freezes the open round and fixes the revert's version number. The open
round then closes as soon as its predecessor is published, and the entry that publishes it also publishes the revert, so no
site ever sees the intermediate version as the latest. Retention counts real rounds, not version numbers: otherwise, with
`retained_rounds = 1`, the revert would release the very round that an operator wants to audit.

## Full disks

A wrong assumption: that refusing begins on a full disk is enough, because publication frees space. If the retained rounds
themselves fill the disks, no submission begins, an empty round never closes, and nothing is ever released. Now, when a
deadline finds the round empty and some node has refused a begin for space during it, the leader releases the oldest
retained round, as that round's publication would have. Releasing at the first refusal would save a period, but would give
up audit data whenever a busy round is briefly short of space.

Admission uses the free space in the last heartbeat, which is up to about 0.4 s old. Begins within that window can together
exceed it. The store then refuses chunks above its reserve, so publication still has room, but those uploads wait.

## Restore

Sites may have seen versions that the backup lacks, and the new cluster cannot know how many.

| New version number | Problem |
|---|---|
| Asked of the operator | Nobody knows it after a disaster |
| The backup's version plus 1,000,000 | Restoring the same backup twice gives the same number, below what sites saw in between |
| Learned from sites | One site could push it anywhere, and others would have trained on a lower one meanwhile |
| **Unix time in seconds** | Long numbers; wrong if rounds average under a second. `--version` overrides it |

The backup needs no consistent snapshot of the receipts. It fixes a version `V`, later reads return a superset of the
receipts up to `V`, and the import turns every receipt that depends on a later round into `stale_base`.
