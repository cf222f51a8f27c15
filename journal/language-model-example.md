# The language-model example

## The problem

Every earlier measurement of a round used small or synthetic models. The example had to show the default loop on a pretrained model
and real text: no late upload, a third of each round for training, and a lower loss over all domains than any site reaches alone.
examples/language_model/README.md has the figures, of commit 157b846.

## Upcycling

A copy of SmolLM2's whole feed-forward block takes 10.6 MB, which would scale a round to four minutes and the model to 2.7 GB.
An expert is therefore a copy of 192 neurons, and the other neurons form a frozen shared expert. Sixteen layers of sixteen experts
give each expert an eighth of the tokens. With four layers of 64, an expert would need four times as long to reach the floor of
4,608 positions; that was calculated, not run.

## What the first full run showed

- **The processor is the bottleneck, not the link.** The guess was one second a step. A step of 1,024 tokens is about 0.44 TFLOP, and
  took 4 to 11 s on seven cores without bfloat16 instructions, on a host that also kept the virtual cores waiting. With two steps a
  round, the floors withheld everything for three or four rounds, and a site then sent 3 to 20 experts a round.
- **Wrong guess: page faults.** In a profile on another machine, matrix products took 76% of a step, at about 34 GFLOP/s for each
  core. A step took 14.6 to 15.7 core-seconds, 14.0 to 15.8 with an allocator that returns no memory, and 18 to 21 with huge pages.
- **The lowest training share, 34%, comes from the step's length.** `has_time_left` reserves one step, which here is a fifth of the round.

Two sites lost a round: a withheld round ended just after its deadline, and the client then waited for a whole further period.
That is fixed, and the figures are from before the fix.

## The learning rate

A rate that is too low for the local-only models would favour the federation. For the best of them, law, the loss over all domains
was 2.730 at 0.001, 2.756 at 0.003 and 2.904 at 0.01, and on its own domain 2.808, 2.743 and 2.944. The rate stays at 0.001.
Lower rates, and other rates for the federation, were not measured.

## The test

With all 30 layers and four experts, the test did not finish in 150 s on 32 cores. It now keeps SmolLM2's first two layers,
and takes 98 s. Two thirds of its 96 steps train the baselines.

## With quantization by default

One run of the final client on 32 cores with bfloat16 instructions, which also ran the test suite. The sites took 36 to 39 steps.
All 35 uploads were on time, and the floors withheld five rounds. After each site's first round, training took at least 44% of a
round. Held-out loss over all domains was 2.680, against 2.718 to 2.769 for the local-only models and 2.776 before training.
Centralized training was stopped before it finished.
