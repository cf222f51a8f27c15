# Fuzzing

## The problem

Every parser that this project wrote needs a quick, repeatable fuzz test. Three had one, each with its own mutation code.

## Options

| Option | Result |
|---|---|
| `cargo fuzz` | Not tried. It needs a nightly toolchain and an instrumented build, and CI would need a second, seeded form of each target. |
| Seeded mutations in the ordinary tests | Chosen. `crates/fuzzing` has one mutator for text and one for bytes. A failure names its seed, and `MOEFED_FUZZ_FACTOR` turns the same test into a long run. It has no coverage guidance. |

The absence of a panic is not the only check: each test says what an accepted mutant must equal. Where mutants can be
valid, a test fails unless some were accepted and some refused.

    MOEFED_FUZZ_FACTOR=200 cargo test -p moefed-store mutated -- --show-output

## Parsers

The long runs took 10 CPU-minutes in all, in the test profile with overflow checks. None failed.

| Parser | Test, under `crates/` | An accepted mutant must | Mutants in CI | Long run |
|---|---|---|---|---|
| Chunks and weights | `codec/tests/malformed_input.rs` | decode to the original bits, on every instruction set | 60,000 | 18,000,000 |
| Store records and footers | `store/tests/fuzz.rs` (new) | keep every intact record, and return no wrong byte | 4,000 | 800,000 |
| Consensus log and snapshot | `consensus/tests/faults/fuzz.rs` (new) | lose at most the end of the last segment | 500 | 150,000 |
| Archive records | the same (new) | be unchanged; any other is an error, never absent | 200 | 60,000 |
| safetensors header, as text | `checkpoint/tests/checkpoint/fuzz.rs` | export what the safetensors library reads | 3,000 | 90,000 |
| safetensors file, as bytes | the same (new) | the same | 2,000 | 60,000 |
| Shard index; layout file | the same | export the original tensors | 3,000 each | 90,000 each |
| Manifests, operator requests, paths | `server/tests/simulated/fuzz.rs` | leave the cluster able to run a round | 3,000 each | not run |
| Token files | `cli/src/commands/site/token_file.rs` (new) | agree with a generic JSON parser | 20,000 | 1,000,000 |
| Workload files | `simulator/tests/simulator/workload.rs` (new) | round-trip, with usable durations | 10,000 | 300,000 |
| History files | `simulator/tests/simulator/history_file.rs` (new) | hold only original receipts | 1,000 | 30,000 |
| Site lists (CSV) | `provision/tests/site_list.rs` (new) | give distinct valid names that round-trip | 3,000 | 60,000 |
| Backup files | `server/tests/simulated/backup.rs` (new) | still begin with the original bytes | 1,500 | not run |
| Backup index, checksum recomputed | the same (new) | have one hash for each stripe | 5,000 | 200,000 |

A site's state files have no fuzz test of their own. They are the same checksummed records as the archive's, and the client's
tests damage them.

## Findings

Mutation found no defect. Checksums stop most byte-level mutants before any structure is parsed. That is the fault model
for stored data, so only the backup index, which an operator supplies, is also fuzzed behind its checksum. The codec's
checksum is of the decoded values, so its mutants do reach the decoder.

Reading the backup code for that test found what 200,000 mutants did not. An index with a valid checksum could claim a
record of any length, which was allocated before the read, or too few stripe hashes, which were then indexed. Both are now
errors, with a directed test. Reaching them needs a MessagePack value of another size that is still well-formed, which blind mutation rarely
makes. A coverage-guided fuzzer would be the next step for this format.
