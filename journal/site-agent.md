# The site agent

Models designed, wrote, tested and reviewed this. All data in it is synthetic.

## Problem

In a trial of 0.3.1 (565a8f95), one change of the training code took three manual steps at each hospital, a restarted script joined the
next study unasked, and the script held the token and the patients' budgets. A hospital should install one service. The code that
it receives should run unchanged, without a network, and without the means to spend more than was approved.

## Where to cut between the program and the agent

| Option | For | Against |
|---|---|---|
| The agent runs the whole `Site`, and Python calls it remotely | The program never sees a request | About 45 methods to serialize, and to extend with each feature. Deltas and weights, now read in place, would cross a socket or shared memory. The agent would parse tensors from the package |
| A TLS-terminating HTTP proxy | No change of the client | The budgets need a second channel anyway. A proxy buffers bodies, which hides the progress that hedging uses |
| **`Transport` and `BudgetService` over a Unix socket** | Two existing interfaces with one method each. Cache, spool, encoding and failover stay as they are | The agent must recognize results in requests (`releases.rs`), and the program's place in its round (`tracker.rs`) |

Only the last was built. Each request has its own connection, so closing it is the cancellation, and no multiplexer is needed. Progress
flows back every 25 ms, and a byte forward reports a stall, so the client's hedging sees what it sees without the agent.

### Cost

`experiments/site-agent/measure_broker.py`: one site, three nodes, lossless, dev build, alternating runs, each the median of three rounds.
The 32-core machine had a load of 50 to 90 from other work. 0.3.1 has no agent, so the direct path of the same build is the baseline.

| | Direct | Through the agent |
|---|---|---|
| 10 MB at 20/100 Mbps: submit, ms | 3404, 3396, 3405 | 3421, 3413, 3428 |
| The same: sync, ms | 436, 435, 438 | 438, 433, 438 |
| 40 MB unthrottled: submit, ms | 256, 236, 131 | 259, 227, 247 |
| The same: sync, ms | 132, 112, 69 | 112, 85, 93 |
| The same: `get_round`, ms | 2.9, 2.2, 2.1 | 3.1, 3.2, 3.4 |

On a hospital's link the agent adds 0.6% to a submission, which the link bounds. A request costs about 1 ms more. The unthrottled
rows vary twofold with the load, and show only that the socket carries at least 150 MB/s, twelve times that downlink.

## How moefed gets into the environment

The client and the broker must be of one release, so the lock cannot choose it. The options were to embed the Python package in the
binary (it has a native module that is built after the binary), to install the agent's wheel with uv (the hospital would have to keep that file), or
to layer each environment over the interpreter that was installed with the agent. The last needs no option, and also lets a hospital's
own PyTorch build satisfy a lock of the same version, so 20 agents download none. Its cost: such a distribution is not checked
against the lock's hashes, and an undeclared import may work at one site only. The synthetic run reports the latter.

Only wheels are installed. Building a source distribution would run code while the network is shared, or need its build
dependencies locked too. A hospital can build wheels itself, but their hashes must then be in the lock.

## The synthetic run

It reads the real study, and the broker answers its writes. A throwaway local cluster would need a server and the model's weights at each site.
Its kit is `public`, because a differential program would hold its step for a whole round, but the broker applies the hospital's real mode.
It ends when the program asks for the version after its step, because the trial's real mistake was a typo after `submit`.

It has its own cache, so each new package downloads the model again: about 14 minutes for 10 GB of f32 at 100 Mbps (calculated). The real cache
cannot be lent to it, since a program that has read patients wrote that. A cache that the agent itself fills would remove this cost.

## No orphans

`--die-with-parent` misses an agent that dies before bubblewrap has called `prctl`. So the sandbox first writes a marker to its output pipe, which fails
if the agent is gone, and which also separates "the sandbox cannot start" from "the program failed". A lock on the sandbox's standard input lasts until
its processes have exited, so the next one never meets a locked state directory. The socket is mounted by inode, so no old process reaches a new broker.

## What was wrong in the first version

A second model, which had not written the agent, and the author of the budgets found all but the first.

| Fault | Fix |
|---|---|
| The broker delivered a manifest that it could not parse. When manifests became MessagePack, a replaced program began another round | It shares the client's decoder, and fails the request |
| Publishing another package showed a crash's time to 0.3 s, because the drain ended with the program | The drain lasts until the end may be reported, at the deadline |
| A program that was still loading joined a recreated study of the same name, unapproved | The broker compares each round's root timeline, and each manifest's study |
| Removing a signature stopped the program at once, so an operator could discard held charges after watching for their release | Only the hospital stops a program at once. The cluster's changes wait for the end of a hold |
| Standard input was a writable file, outside `max_state_bytes` | It is a FIFO |
| A recreated study, or a package for another data set, inherited the state | The state is removed |

## Not solved

- Hostile code can put records into a charged result, a query string or the time of a request. An allowlist of query keys would leave their numbers.
- A crash or an exit shows through the end of the program's requests, as without an agent.
- Progress that the own loop has carried is submitted under the next package's hash.
- There is no seccomp filter inside the sandbox, apart from the unit's. `max_state_bytes` is polled every 5 s, and is no quota.
- The unit was not run under systemd, and `allow_gpu` not on a GPU. A local run as an unprivileged user with `no_new_privs`, which
  installed NumPy from an index, passed, and `strace` showed no system call outside the unit's filter.
