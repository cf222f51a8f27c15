# Privacy floors

## Problem

With the README's loop, another site read a planted synthetic note and image from the difference of two published versions, and a
shared embedding named a note's rare words. An earlier study found that only distinct records help: not steps, token counts, rank
or quantization. It found 64 records enough for images, and that withheld progress must be carried. That left the floor on
positions, the router and the vocabulary.

## Positions

`experiments/position_floor/sweep.py` trains a one-layer Mixtral for eight steps on random notes of 24 words, with the planted
note in the first step, where Adam weights it most. The attacker knows the true preceding words, which is more than a real one does.
docs/privacy.md has the main rows. With templated notes, in which 6 of 24 words vary, SGD gave 72%, 47%, 22%, 8% and 8% at 0.5, 2,
4, 8 and 12 widths, and AdamW 31% and then 0%.

I had expected decoding to end just above one width, where the delta reaches full rank. It fades slowly instead, because whitening
by the singular values still favours the true token. Four widths leave a quarter of the words. Eight leave under a tenth, too few to
follow a note without being told its prefix, and twelve gain little more. At width 1,024, one seed gave the same one or two words of
23 at 8 and at 16 widths. I ran no control without the note, so some of that remainder may be the attack's own bias.

## The router

Zeroing a withheld row is not enough, because the other rows sum to its negative. `experiments/router_floors/compare.py` runs the
rare modality at 40 sites in one process, on seeds 0 to 3 with both routers. Every variant withholds and carries the rows.

| Sent rows | Rare accuracy, mean | Runs |
|---|---|---|
| Unchanged, which leaks | 76.4% | 30 95 89 92 31 91 93 90 |
| Centred | 63.9% | 21 72 83 77 26 77 94 61 |
| Centred and projected | 66.3% | 24 72 84 78 19 83 93 77 |
| Centred if they cancel in their sum | 58.8% | 33 24 93 90 31 34 70 93 |
| The same, and only if the unsent experts have under 64 records together | 76.5% | 27 94 92 92 30 92 93 91 |
| Projected | 76.6% | 24 95 94 90 31 94 93 93 |

Centring removes the shift with which a site's experts gain on the others, so it must be rare. My guess that a test for
cancellation would make it harmless was wrong. It is also insufficient: if experts 0 and 1 share their tokens, and so do 2 and 3,
then rows 2 + 3 still hold a withheld record after centring. *Projection* covers that case. It replaces a row that the shorter ones
span to within a third by its projection on them. The client uses the last two rows together. It estimates the unsent experts'
records by the sum of their counts, which overstates them where a record reaches several.

A carried row breaks the zero sum when it is released, so it triggers the same treatment. What the treatment removes is discarded:
carried, it would accumulate the same few records until it passed for a real direction.

Seed 0 fails with every variant above. Starting each round from the published weights plus the carried deltas mended it (77% and
88%, and a mean of 87.4%), but cost the other runs up to 9 points, and a round would no longer begin at its version. I left it
out. On the evaluation seeds, one run of 16 fails (docs/rare-experts.md). Several others drop for a round or two. I suspect the
release of a sum of many rounds, each trained from nearly the same weights, and have not confirmed it.

## Vocabularies

Freezing embeddings is simplest, but a model trained from scratch would then never learn its common words, and the clinical example
reads words through a linear layer. The client instead counts each word's records, with the same sets as for experts. The clinical
example ends at 94.5% with the floors, and ended at 94.2% without. Rare words' rows are discarded, because an output layer pushes
every absent word down in every round, and the sum of many such rounds would arrive at once.

## The log

I first wrote one file for each entry, which would add 35,000 files a year to a state directory that is otherwise bounded. It is
now one appended file.
