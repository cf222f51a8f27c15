# Several ranks as one site, and adapters

## The problem

With 0.1.0, two DDP ranks published experts that were wrong by 0.9 of the update, with one rank's tokens. FSDP2 raised
PyTorch's own errors. Unmerged LoRA adapters submitted zeros at full weight.

## Who runs the round

The first plan ran the round's code on every rank, and broadcast the result of each request to the cluster. That code also
reads clocks, the carry store and the cache, and each of those reads could have made the ranks diverge and hang.

Instead, the first rank runs the single-process code unchanged. During a call the others only serve a dozen operations: read the
counts, gather a tensor, receive one. A new feature of the round needs no distributed version. The costs are that every call
is collective, and that under FSDP2 the first rank's host holds the trained layers during a submission.

The caller's process group cannot carry the messages. NCCL's default timeout of 10 minutes is shorter than the wait for a version,
and a collective from a `Site` on only some ranks would pair up with the others' training collectives. The ranks therefore meet
in the job's store, where an absent rank can be named, and then open their own gloo connections.

`has_time_left` with 256 experts, median of 200 calls, one run each on a 32-core machine with a load average near 80:

| Ranks | Messages | Time |
|---|---|---|
| 1 | None | 0.3 and 0.4 ms |
| 2 | A length, then the payload | 39 ms |
| 2 | One transfer of a fixed size | 5 ms |

Under that load each transfer waits for the scheduler, so these figures show the direction only.

## Adapters

Reading `weight + B @ A` without changing the model would leave the adapter's product on top of the next version, which already
contains it. peft's `merge` and `unmerge` do not restore a rounded weight, and a merged adapter stops training. Adding the product
to the weight and setting B to zero has neither fault. It also makes adapter training look like training in place to the carry
store and to everything else. A stays as it is, so no random state has to agree between ranks.

The first test with adapters added before `Site` counted no tokens: the counter looked for trainable parameters below peft's
`base_layer`, and the factors are beside it.
