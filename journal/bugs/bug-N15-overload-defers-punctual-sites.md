# N15: a long overload defers punctual sites

- **Found by** a model, in the review of documented limits.
- **Symptom.** A site that began on time is deferred if a saturation outlasts `max_close_delay`. See
  [overload-pytorch-sites.md](../overload-pytorch-sites.md).
- **Cause.** The close's delay is bounded, and the load plan applies only from the next round.
- **Why no fix is possible.** The site's chunks are not durable before the saturation ends, so it cannot be acknowledged (P1). To count
  it, the round must stay open until then, and load.md promises a close within `max_close_delay`. A saturation can outlast any
  bound, and without one, a single replica set that stays slow would withhold every version from the acknowledged sites. P9 has always
  stated this exception. The deferred submission is merged in the next round with its full weight, and an operator who prefers the wait
  raises `max_close_delay`.
- **Test.** tests/known_bugs/recovery/overload_defers_punctual_site.py is expected to fail. It saturates the nodes by stalling
  their writes. The load experiments were not repeated.
