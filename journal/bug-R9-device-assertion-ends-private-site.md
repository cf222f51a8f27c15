# R9: on a GPU, one patient's invalid label ends a private site

- **Found by** a model, as reviewer of the code. It was not reproduced.
- **Symptom.** By reading: an out-of-range label or token index makes every later pass fail, so the site's absence depends on one
  patient.
- **Cause.** A device-side assertion invalidates the process's CUDA context.
- **Still open.** Catching the error is not enough: every later patient would be missing from the sum, which breaks its
  sensitivity. A fix needs a new process with a new context, or a check on the host before every indexing operator, which custom
  kernels would bypass. Neither was built, because neither can be tested without a GPU. Validate labels and token indexes on the host.
- **Test.** None. It needs a GPU, and the test suite runs without one.
