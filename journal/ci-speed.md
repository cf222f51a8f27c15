# Making CI three times as fast

A model wrote this entry.

## The problem

`.ci/run` took 42 minutes on 32 cores. Its stages ran one after another, each with most cores idle: pytest had 8 workers and
distributed whole files, and the 762 process cases had 16 workers that mostly slept. It made six builds, three of them of old
releases, and each PyTorch case spent 5.3 s on imports. The goal was 15 minutes, with no fault test's limits, timing, workload or seed
changed.

## What changed

| Change | Gain by itself |
|---|---|
| One cargo invocation builds the binary, the module and the tests. Installation (uv), clippy, mypy and the previous release run beside it | The whole preparation takes as long as that build: 230 to 266 s. The others end after 59 to 147 s |
| Only 0.3.1 is built; recorded data covers the earlier releases | On a loaded machine four releases took 378 s, less than the main build, so this saves CPU time and no wall time |
| Test stages run together, each pinned to its own cores | In run 3 below, the six long stages that ended sum to 2,294 s, and end after 617 s |
| System tests are forked from a pytest worker that has imported PyTorch | Not separated from the retirement of cases: the `training` stage fell from 615 s to 474 s on 7 cores |
| Tests are distributed singly, the slow ones first | Not measured by itself. The longest test takes 196 s, which would otherwise start at a random time |

## Measurements

Three runs of `.ci/run` on an idle 32-core AMD EPYC machine, each without `target` and `.venv`, while the PyTorch cases were still
scripts. Each was stopped after 860 s. Some tests failed, because the commit was between two changes of the product, and 0.3.1 stood
in for the older releases. The last column is one later run with the system tests moved, at high priority on a machine whose load was
over 100.

| Stage | Cores | Run 1 | Run 2 | Run 3 | Busy | Later run |
|---|---|---|---|---|---|---|
| Preparation | 32 | 266 s | 230 s | 234 s | | 651 s |
| `promises` | 4 | 178 | 178 | 175 | 53 to 60% | 186 |
| `oldest-versions` | 4 | 167 | 166 | 165 | 72% | 121 |
| `examples` | 4 | 381 | 365 | 370 | 64 to 68% | 298 |
| `faults` | 6 | 484 | 499 | 464 | 86 to 88% | 455 |
| `python` | 6 | 535 | 521 | 504 | 78 to 79% | 500 |
| `training` | 7 | Stopped | Stopped | 615 | 87% | 474 |
| All Rust tests | 5 | Stopped | Stopped | Stopped | | 650 |

Each idle run used 18,500 to 19,600 CPU seconds, which is 10 minutes of all 32 cores. So the limit is now computation: little more can
come from scheduling, and a 2-core machine needs hours. The checkout ends with 9.2 GB in `target` and 6.5 GB in `.venv`.

The Rust tests were the last to end, so they became two stages with 9 cores, and `promises` now follows `examples`.

With that layout, one whole run on a fresh clone took 13 minutes 6 seconds, beside some other work: 386 s of preparation and 400 s of tests.
Four tests failed in it. The preparation is the serial chain of the workspace's crates, of which `moefed-server` takes two minutes.

## Wrong guesses

- The process cases were thought to be nearly idle, at 900 CPU seconds. They use about 2,500, and keep 6 cores 87% busy. No timed test
  of nodes or rounds failed in the idle run whose failures were listed, but this stage should get further cores first.
- Five cores seemed enough for the Rust tests. The simulation's tests each start a thread for every core, so five of them starved the
  browser tests beside them. They now run one at a time, in another stage.
- One open bug, TA3b, seemed deterministic, and passed under load. Its expected failure is not strict.

## Options not taken

- Priorities instead of disjoint cores would leave no core idle. Each stage has its own session, and with Linux's autogroup
  scheduling `nice` has no effect between sessions. It was not tried.
- Building the previous release in the main target directory would share the dependencies, but it writes the same `debug/moefed`.
- `maturin develop` compiles the dependencies again, because it selects one package and so other features. The module is copied from the
  one build instead. The cost is that CI no longer runs maturin.

## One harness

The nine harnesses had four shapes of cluster. Two became `Cluster` and its subclass `ApiCluster`, which keep their different defaults
and start-up waits; the others are presets of those, or `LocalCluster`. A script moved the cases: it folded `--control` away, turned
each verdict into an assertion, and renamed the calls. It missed assignments to the old harness's globals, which ruff then found as
unused variables. [bugs/tests.tsv](bugs/tests.tsv) maps each bug to its test.

A test is forked around pytest's whole protocol, not only around its function, so that fixtures run inside its namespaces too.
