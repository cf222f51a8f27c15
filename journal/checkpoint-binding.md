# Binding checkpoints to models

## The problem

The cluster has a checkpoint's names and shapes, and transformers 5 changes both when it loads. 0.1.0 had four renames and
one regular expression of its own, written from eight families. A sweep of all 91 MoE classes failed for 43.

The sweep saves a small instance with random weights, imports it, and trains one SGD step at a site whose own weights differ.
The export must reload strictly and equal a twin that took the step without moefed, and the counts must equal the twin's
router outputs. It tries four presets, and then a generated layout file.

## Options

| Option | Result |
|---|---|
| More renames | Not tried: transformers' table has 3,000 lines and changes with each release |
| Convert index tensors, and keep the permutation | Rejected on paper: 8 bytes for each element, or 7.5 GB for the gate and up projections of one Mixtral layer |
| Call the converter, and its reverse, on real tensors | Right, but the reverse copies a layer's experts to split them |
| The same, with `Tensor.contiguous` skipped | Chosen. The reverse of a stack, a concatenation or a transposition is then a view of the model's memory, so loads write in place and submissions read in place |

What strides cannot express, such as interleaved projections, is a copy that is converted back once for each layer. Both
directions first run on meta tensors, so a mismatch is an error before training. Binding 256 experts took 0.08 s.

The converters are not documented API. The Mixtral and Qwen3 tests pass with transformers 5.0.0 and 5.27.1, between which one
return type changed.

## Results, transformers 5.27.1

| State | Classes that pass |
|---|---|
| 0.1.0 | 48 |
| transformers' mapping alone | 84 |
| With the new token counter | 87 |

- DBRX concatenates a layer's experts in one matrix. `inspect` refuses it with that reason.
- Doge's experts are rows of two embedding tables. The sweep's layout file does not find them. With one that does, the hooks
  refuse the model, and a round with `routing="manual"` was accepted.
- JetMoE and DiffusionGemma export the twin's weights, and fail only the comparison of counts. The sweep reads JetMoE's sort order
  as expert indexes. It numbers DiffusionGemma's encoder and decoder experts separately, although they are the same parameters.
  With loading during the round, that sharing made DiffusionGemma silently wrong: its logits differed by 2.6.

Both pass with corrected references: JetMoE's router logits, and DiffusionGemma's tokens with a gradient. The second exposed a real
fault, 304 tokens counted of 328: the decoder inherited the encoder's `attention_mask` when their lengths were equal.

## Tied tensors

A file does not say that two names are one tensor. Equal bytes prove nothing: upcycled experts and the layers of a new
`nn.TransformerEncoder` are equal too. So a tie needs `tie_word_embeddings` or the layout file. The alias is left out of the
layout and named in its free-form metadata. A new layout field would have needed a feature level, whereas a 0.1.0 site already
accepts a tied tensor that the layout holds once.
