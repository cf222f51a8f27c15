# The language-model example

## The problem

Every earlier measurement of a round used small or synthetic models. The example had to show the default loop on a pretrained model
and real text: no late upload, a third of each round for training, and a lower loss over all domains than any site reaches alone.
examples/language_model/README.md has the figures.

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

## The test

With all 30 layers and four experts, the test did not finish in 150 s on 32 cores. It now keeps SmolLM2's first two layers.
