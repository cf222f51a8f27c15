# From a dense model to an MoE

A model wrote and tested this.

## The problem

A trial of 0.3.1 (565a8f95) as a new user needed an MoE layer of its own and a layout file of 14 lines. `from_pretrained` then loaded the
export with random feed-forward layers and only a warning: 25.5% accuracy instead of 76.5%.

## Loading

| Option | Result |
|---|---|
| Remote code in the export (`auto_map`) | Not built. Without `trust_remote_code`, transformers would use its own dense class, as before |
| An unknown `model_type` | Not built. It stops only the `Auto` classes, and the renamings of a checkpoint depend on that key |
| `transformers_weights` in config.json, naming no file | transformers 5.27 deletes that key in `save_pretrained` |
| Keep the dense layer beside the experts | Worse: the dense class would silently load the untrained layer |
| **A one-element tensor under the name of the dense layer's last matrix** | Chosen. The dense class fails on the shape, however the model was saved. Its message is transformers', and does not name the remedy |

`load_upcycled` runs `from_pretrained` on a temporary subclass that has the experts, and refuses any missing or unexpected tensor.

## The layout

The default preset falls back to `nested` only if no tensor is named `experts.N.*`, which 0.3.1 refused. No accepted model changes. A new head
must be `shared` beside a frozen backbone. An option for that could be forgotten, which would freeze a random head, so `upcycle` records it in config.json.

## Equality

The last two layers as 8 experts, top-2, in f32, on one text or one random image. Each reloaded model gave the same bits, and each dense class refused the files.

| Pretrained model | Largest change of a logit | Largest logit |
|---|---|---|
| all-MiniLM-L6-v2, new head | 1.3e-8 | 0.04 |
| distilbert-base-uncased, new head | 3.7e-8 | 0.05 |
| distilgpt2 | 3.1e-5 | 104 |
| vit-base-patch16-224 | 9.5e-7 | 5.1 |
| SmolLM2-135M-Instruct | 1.5e-5 | 34 |
| t5-small | 2.3e-5 | 88 |

`top_k=1` is refused: its weight is constant, so the router would never learn. With two, the router's gradient is zero until the experts differ.
Routing by record was not needed by either loop, and would let a causal model see later tokens.

## Balance

I assumed that a random router spreads the tokens. It does not, because hidden states share a large mean. `sample_inputs` makes the router orthogonal to
that mean. The table has an expert's tokens over the average, for MiniLM's last two layers on 200 HPO definitions, as means of three seeds. The sample was 32 other definitions.

| Experts | Least and most, random | With the sample | Experts below 0.1, random | With the sample |
|---|---|---|---|---|
| 4 | 0.50, 1.54 | 0.89, 1.15 | 0% | 0% |
| 16 | 0.07, 3.07 | 0.56, 1.70 | 5% | 0% |
| 64 | 0.01, 8.04 | 0.26, 3.47 | 18% | 0% |

It is not the default because it needs data, and the router's weights go to every site. Its effect on accuracy was not measured.

## Training

The trial's task: ten organ systems from HPO definitions, with MiniLM's last two layers as 4 experts and no sample. Three sites have 1,000, 600 and 300 records and
`consortium` kits. `moefed run --model model` had no layout option. Each row is one run, scored from the export on 1,000 records.

| | Accuracy |
|---|---|
| Version 0 | 9.8% |
| Own loop, 8 rounds | 86.6% |
| Private loop with its default noise, stopped after 8 of 40 rounds | 68.5% |
