# The private loop's worker process

A model wrote this entry. Its data is synthetic. Times are from a shared machine whose load was 3 to 6 times its 32 cores, so they are upper bounds.

## Problem

In 0.3.1 the patients' passes ran on the script's own model. Whatever the script did with the cohort, such as a validation, could leave state there,
and then one patient changed every other's gradient. 970 lines watched such passes and hid their writes. Each fix left a remainder (S2b, ZB1, ZB2, SC4, UB16b),
because any object can hold state. A pass that crashed or hung ended the site, and the absence showed.

The model's mode was also the script's. With dropout, an evaluation reported 0.74 for a version whose accuracy was 1.00. With BatchNorm, it reported 1.00 for an export that scored 0.50.

## Where the passes run

| Option | Outcome |
|---|---|
| A pristine copy of the model | Not built. It inherits what preceded the `Site`, shares the globals, and the callback still refers to the original |
| A fork for each patient | Not built. It cannot use CUDA |
| A spawned process that builds the model | Each start imports PyTorch, also after every crash |
| **The same, from a fork server that has imported PyTorch** | Opening the first `Site` took 8.3 s, and a restart with its reload 0.08 to 0.10 s (three restarts of a 128-parameter model) |

The fork server is a new interpreter, so it has none of the script's state. With PyTorch 2.16, its imports make no call that initializes CUDA, and leave one thread;
that was traced on a machine without a GPU. It also selects PyTorch's fork-safe test for devices, for other releases. **The worker has not run on a GPU.**
`python/tests/test_private_cuda.py` is the test, and is skipped without one. The checks of indexes before CUDA kernels are gone: the worker synchronizes after each pass, and exits if that fails.

The script loads the records and sends them one patient at a time. Sending the mapping itself would exclude database connections and closures, and would give the worker the whole cohort.
PyTorch pickles a view with its whole storage, so `cohort[index]` would have sent every patient with each one; the channel copies views. Arrays of 64 KiB or more travel in a `memfd`,
which has no name that a crash could leave behind, and no limit from a container's `/dev/shm`.

`ModelState` stays, inside the worker, and now also restores the callback's globals and closures. In the script's process that would have undone the user's own logs.

## A patient who ends the worker

The sums live in the worker, where they can later move to a GPU, so they are lost with it. Starting over after each of k such patients would cost up to k passes over the cohort.
The queue instead continues with the untried patients, and repeats the completed ones last, so no pass runs more than twice. Each patient keeps a seed of their own.
In the test, four such patients among 64 (an exit, SIGKILL, a segmentation fault and a hang) leave the published version equal to that of the other 60, within the noise of 3e-4.

Three first attempts let one patient decide another's fate. Reading found them, not a test:

- The model was restored at the start of the next pass, so a pass that made that impossible ended the call. The restoration is now a part of the pass that needs it.
- The script's timeout began after it had loaded the next patient, so that patient's loading time extended it. The worker now also measures each pass.
- A pass that called `torch.set_grad_enabled(False)` made all later ones fail.

The timeout cannot be the remaining time divided by the patients, because that depends on the cohort. Its minimum of 10 s is for a first pass's lazy imports: if those exceeded it, every restart would too.

## Modes and buffers

An evaluation puts the whole model into evaluation mode, and ignores `train()` until it ends, since `compute_metrics` often shares a `compute_loss` that calls it.
Training does the same for modules that own a `statistic` tensor, have `track_running_stats`, or are leaves with a floating-point buffer. Holding every module with a buffer
would also switch a root that branches on `self.training`. For the remaining cases, the log names a published buffer that a pass changes.
Publishing noisy running statistics would need one more charged sum for each layer, and was not built.

With BatchNorm and dropout, 300 patients and 12 default steps, the evaluation reported 0.9996, and the export scored 1.00 (one run).

Buffers and tensor attributes outside the layout are hashed in two builds, with different seeds. In the first, PyTorch's deterministic mode fills `torch.empty` with NaN.
One comparison thus refuses random and uninitialized values of any dtype, and also guarantees that a restarted worker has the same model. It cannot detect a fixed but wrong value,
because the cluster has no reference. The own loop has no function to call twice, so T21b remains there.

## Budget spent for nothing

An error is a release. Only what is independent of the cohort is refused: an unimportable function, a wrong signature, a model, a setting. An empty cohort, a zero gradient and failed passes
are logged locally and sent as usual. The test for a zero gradient reads the loss's gradient in the model's outputs, below 1e-6: an auxiliary router loss would otherwise hide Cox's zero, and so would an epsilon in its logarithm.

**S14b.** 0.3.1 raised the error of every pass without a charge, so one valid patient decided whether a small site took part. That rule is gone in `differential` mode, and the noisy count decides alone.
The price: a broken script costs one evaluation, 1/84 of the budget, at a site of over about 40 patients, and at a smaller one every step until someone reads the log. The other modes still raise at once, so a trial on a local cluster is free.

**Settings.** A nested object alone would have made 0.3.1's sites ignore it, and spend at the default rate. So `private` is only an input syntax: the command, the API and `cluster init` check it, and store its keys at the top level.
The top level belongs to the script, where only a near miss can be refused. One edit in five characters catches `bugdet_shar`, and spares `max_rank`, `min_rate` and `noise_std`. It refuses a diffusion model's `noise_steps`, unless `noise_step` is set too.

## The other known issues of this loop

| Id | Result |
|---|---|
| XB12, an early close | Fixed. One long poll, sent before the first pass, reports the close. The site then follows the rounds at a fixed interval. If two rounds close before any release time, the step is still charged and refused |
| S7, an overrun shows | Narrowed to a limit. One patient adds at most the timeout, a restart and a repetition of the passes. Nothing hides a total that crosses the release time: stopping there lets one patient remove many others from the sum, and sending only noise shows the same bit in the values. A site has no leak if twice its patients times the timeout, plus the restarts, fit its window, and less slack only makes one improbable |
| XB14b, a late restart shows whether the passes had ended | Stays. A pass can no longer cause the crash, so it tells about a patient only if it falls within that patient's few seconds. A fix exists: charge before the passes, and discard the results after a late restart. It would lose a charged step at every such crash, and was not built |
| PD6, a restart before long work defers the step | Stays. The step counts in the next round, with a warning. A timer that uploads without `submit` would fix it, but would race with a later evaluation |
| XB6, an upload that barely fits expires | Stays, and depends on a race. The receipt says so, and later steps are withheld uncharged. Withholding by the estimate alone would stop a site for ever in a study whose rounds close only with its submission |
| C2b, a clinic omits experts with few patients | A limit. Eight patients with two experts each add 5.7 to an expert's count. Even with 30% of a default campaign, the count's noise is 1.7, so that is 3.4 deviations, among 256 candidates whose greatest noise is about 2.8. Their gradient would be mostly noise too |

`sys.exit` is no longer replaced. An `atexit` handler cannot read the exit status, so a `Site` that is left open now sends its charged metrics unless an uncaught exception ended the script (XD1c).
It may therefore wait after `sys.exit(1)`, which a `with` block avoids.
