# An archive of five years

## The problem

With five years of tiny records, a wiped node took 824 s to be ready and a backup 567 s. The causes were per record, not per byte:
one file and two fsyncs on the node, all inside the request for the snapshot's last page; one HTTP request and one read barrier in a
backup; one log entry in a restore. The scrub at a start read 50 records a second, two hours for such an archive, while the node
already called itself ready. Damaging one disk after another, each when the status allowed it, lost a record, and every backup then failed.
docs/history.md has the present figures.

## Files

| Option | Result |
|---|---|
| Append-only segments with an index file | Not built. It needs two ordered fsyncs, recovery of a torn tail, and a separate migration |
| An embedded database | Not built. It cannot run on the simulated disk |
| **Loose files that are combined into immutable packs** | Chosen. The files of 0.1.0 are simply loose files, so packing is the migration |

A fetch or an import writes packs directly. Two cases shaped the inventory. A failed read may be transient, such as `EMFILE` on every node at
once, so a damaged location is kept and read again, not collected as garbage. And a repaired record has two copies after a restart, so the
load verifies duplicates instead of preferring one kind of file.

## A wiped node

The snapshot now carries only the index. That removed an implicit guarantee, that a node had the archive before it was promoted or received
stripes; replacing all nodes in turn could have lost it. Both now wait for the archive explicitly.

I first meant to call a record lost when every member lacks it. One dead member would then keep a new voter from replacing it for ever. A
majority of all members is wrong too, because four empty learners outnumber three voters. It is a majority of the voters.

The first fetch had two pages of 512 KB in flight and ran at 45 to 110 MB/s on the loaded machine, bound by scheduling latency. I stopped it
after 188 s, with half of the five years fetched, and raised that to six pages. That gave 165 MB/s on 24,000 rounds.

## Backups

| Option | Result |
|---|---|
| Update one directory in place | Destroys the earlier backup, and the documented commands gain nothing |
| Hard-linked files of 128 rounds, named by a digest | A second format to read, 2,700 links a backup, and about 10 MB downloaded again each time |
| **Hard-link the previous archive, and append** | Chosen. The format is unchanged, because the index already had offsets |

The client sends the hashes that it has, so nothing is assumed about the previous backup's lineage. What still grows with history is the index, under a
thousandth of the archive. Shared files share their damage, and verifying all of it would cost what sharing saves. So each backup verifies 256 MB from a random
position, and all shared weights, and starts a new file if that fails.

## Manifests

Two retained rounds of 4,000 sites were 236 MB of state, and no entry was applied during the 1.9 s of their encoding. Encoding a clone by itself cuts
the wait to 69 ms. Moving the manifests by itself cuts the state to 2.5 MB and its encoding to 35 ms.

Moving them in the publishing entry would have added 1.6 s to that round, so 62 later entries of 25 ms do it. One blob a round, as first
proposed, would need a cache, because an audit reads by stripe across all submissions. One archive record for each manifest needs none.

A wrong guess: that only audits and repairs read a published manifest. A slow third replica still receives chunks after the publication. It refused
them, and the test with a slow leader then did not catch up in time. It stores them now.

## Old versions

Buckets by wall time would let one skewed clock release the series, and a month's pause too. So the series thins by the trailing zeros of the version number, and its
horizon counts each round's duration, capped by the setting. One version for each doubling halves the disk space, but a revert could then discard three good rounds for each bad one.

Full disks release every second version, not the oldest: that takes five steps instead of twenty, and what remains reaches as far back.

## A site's state

Deleting old records would turn a repeated input's receipt into a `duplicate` refusal, because its id depends on a random nonce. A derived nonce does not
help, since the id also depends on the cached base of the encoding. An 8-byte fingerprint for each base, in a table of 2 MiB, keeps the promise for seven years.

## Measurements of release 0.3.1

Three nodes with five years of synthetic 400-site records: 175,200 rounds, 350,000 records and 34 GB. These are single runs of a
development build with data on tmpfs, on 32 cores that other work kept at a load of 85 to 170. A real disk limits the rows that
read or write the whole archive.

    python benchmarks/aged_cluster.py --directory /dev/shm/aged

| | Time |
|---|---|
| A wiped node has published a round with one other node | 12 s |
| It has the whole archive, and is ready | 213 s, with at most 420 MB of memory |
| All nodes restart: first round; all verified and ready | 15 s; 97 s |
| `moefed receipts SITE` without `--from-version`, with release 0.2.0 | 216 s |
| First backup | 126 s |
| Each of three later backups, one round apart | 2.1 to 2.9 s, for the new records, the weights and an index of 28 MB |

With 4,000 sites of 25 experts and two retained rounds, the ledger's state is 2.5 MB after a publication. It grows by 29 KB with each
submission of the open round. Entries wait 40 to 70 ms for a snapshot, while the state is cloned.

    cargo test -p moefed-ledger measure_the_state -- --ignored --nocapture
