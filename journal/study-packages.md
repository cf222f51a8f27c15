# Study packages, approvals and the sites' states

The author and the testers of this work are models. All patients in its tests are synthetic.

## The problem

In a trial of 0.3.1 (565a8f95), one change of the training code took about 1,200 manual steps at 400 hospitals. A site with shifted labels was
merged, and no record named its code. With every site stopped, `moefed status` said "No problems."

## The hash

| Option | Result |
|---|---|
| Hash of a tar file | Rejected. It depends on the library's header bytes, and two parsers can read one archive differently |
| Hash of a compressed archive | Rejected. It depends on the compressor's version, and needs a second limit for the expanded size |
| **Hash of the listing of paths and content hashes** | Chosen. `b3sum` reproduces it. The archive is only a transport, which is decoded into one validated map. The hash, the review and the extraction read that map, so they cannot disagree |

Permissions are not hashed, because checkouts differ in them. A file is executable if it begins with `#!`.

Files are selected by an allow list. `.gitignore` was rejected: it fails open for a `patients.csv` beside the code, and a global ignore file
makes two checkouts differ. The lock is pip's format with hashes, in a strict subset. `uv.lock` was rejected, because it names its index,
and a hospital uses its own mirror.

## The review

The first design escaped control characters and bidirectional overrides. That list has no end (U+3164 is a letter, and invisible), so everything
but printable ASCII is escaped. The first diff compared escaped lines. A comment with the two characters `\r` then equalled one with a carriage return,
after which Python runs the rest of the line. Lines are now compared as bytes. Only a file with a NUL byte counts as binary, so a module in Latin-1 is shown.
An independent test then uploaded a `__pycache__` file through the API, and Python ran it in place of the reviewed source. `study publish` had only skipped
such files. The check of every package now refuses compiled modules, and binary scripts.

Approvals and signatures name `NAME@ROOT_TIMELINE`. The name alone would carry an approval to the next study of that name. A withdrawal is an
event of the same log, and a damaged log approves nothing. Signatures have no expiry: a hospital's clock would decide whether a study runs.

## When a package takes effect

| Option | Result |
|---|---|
| Only when a round opens | Rejected. If every site fails, the round stays empty and never closes, so the fix never applies |
| At once, refusing the previous hash | Rejected. Sites upload near the deadline, so an empty round usually has charged steps in progress at every site |
| At once, accepting the previous hash for that base | Rejected. A version would mix two packages even where nothing irreplaceable is at stake |
| **At once in an empty round, where only private steps of the previous package still count; otherwise with the next round** | Chosen |

The client checks the hash before it charges, which leaves only the interval that the exception covers. A site of release 0.3.1 cannot make
that check, and would be charged and refused in every round, so the cluster refuses its sync.

## The sites' states

| Option | Cost at 6,000 sites and 12 nodes (calculated) | Result |
|---|---|---|
| A ledger entry for each heartbeat | 200 entries a second | Rejected |
| An entry for each change | 18,000 entries for each package, and a flapping site writes without bound | Rejected |
| The leader's memory | One forwarded call for each heartbeat | Rejected. A new leader shows every site as never connected |
| Each node's memory, collected on demand | None | Rejected. A dead node takes its sites' states along, and no node's metrics are complete |
| **Each node's memory, exchanged every 10 s and saved to its disk** | 13 calls a second, with 2,000 contacts for each node in 10 s | Chosen |

Nodes exchange ages, relative to the time at which the request was sent. An exchange can therefore only make a contact older, and neither a skewed clock
nor a cycle of exchanges keeps an old report alive. Logs are not exchanged: the agent repeats its log, at most 8 KiB, with every report.
A restore loses the table, and a site that has submitted is then `silent`.

Measured once, with 6,000 sites on three local nodes, a development build, and a load average of 90 on 32 cores:

| | Result |
|---|---|
| Ledger entries for 18,000 heartbeats | 0 |
| Node CPU time for them, including 0.6 s of idle work | 4.4 s: 0.24 ms each, or 5% of one core at 200 a second |
| `moefed sites --json`, three runs | 0.16 to 0.18 s, 767 kB |
| A node's file of contacts | 503 kB |

`AgentState::Failed` has no field, and the only function that builds a report adds a log to it from the file that a release writes. A release names
the text by its hash, because the agent may replace the last failure between the hospital's reading and its command.
