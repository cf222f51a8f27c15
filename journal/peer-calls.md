# One call between nodes

## Problem

Consensus, the replicas and the controller each built their own requests, timeouts, errors and dispatch. The replicas' layer
did not name the recipient, so a node at a reused address could confirm chunks or hashes for the previous one. The
controller's calls did not tie a request to its response type. In consensus, one `Node` had 11 public fields and methods in 9 files.

## Design

Release 0.1.0 has three wire formats, and its nodes must keep working during an upgrade. Only the last option was built.

| Option | Assessment |
|---|---|
| One new format behind a feature level | The three old ones would stay beside it for level 1 |
| A trait on each request type, as consensus had | Needs a macro, and a wrapper wherever two methods share a request (vote and pre-vote). Blobs are no messages |
| **A `Method<Request, Response>` constant that holds its encoding** | A constructor for each old format, and one path for everything else |

The recipient is in a header, which 0.1.0 ignores. Requests from 0.1.0 are checked by their envelope; its replica requests have
none, and stay unchecked until the upgrade ends. Two calls name no recipient. A seed is known only by its address, and its
report says who answered. Relayed entries are identified by their log ids. A wrong recipient is a retryable error, because
`invalid_input` from a replica would count as a verdict on the chunk.

The restore notice stays outside `rpc`: it must reach another incarnation, and its sender reads the response's header.

The first version checked for a revoked certificate only under `/peer/`. The test of a node's removal, which requests
another path, failed, and the check covers every path again.

## What was not merged

- **Failure detectors.** The leader's count of silent ticks and a follower's are one type, and the replicas subscribe to its
  verdicts. Raft's election timer stays separate, because its timeout must match the followers' lease. A site's probe stays too: it
  measures that site's own path, which no node can observe.
- **Hedges.** A replica's reads and a site's probes share `run_hedged_attempts`. A site's transfers hedge by progress, link
  rate and idleness rather than after a fixed delay, in `client/src/connection/retry.rs`.
- **Harnesses.** The simulated tests of the server, the client and consensus share one. The replica tests need real threads and
  a ledger that they write directly, and the end-to-end tests drive the binary.

## Results

The estimate was 250 fewer lines, and it was wrong: the source grew by 260. The old layers were short because each knew one
format. `rpc` has 256 lines, and the separate types of consensus and the modules that break the server's import cycles cost
as many lines of fields, constructors and imports as the two crates' call layers had. The shared harness added 47 lines of tests.

Without the HTTPS server and clap, the Python extension depends on 141 packages instead of 185 (`cargo tree --edges normal`).

Failover was measured in simulated seconds by the client's `failover` tests, with seeds 1 to 10 and each of 5 nodes as the
subject. All 150 values are identical at 2785f7b and after the change.

| Case | Median | Maximum |
|---|---|---|
| Upload overhead, one node paused | 0.50 | 0.55 |
| Upload overhead, one node killed | 0.22 | 0.47 |
| A request while four nodes are silent, 300 ms round trip | 2.90 | 2.91 |

1,000 new simulation seeds from 700,000, 300 restore seeds and the upgrade test against 0.1.0 passed.
