"""The private loop. journal/differential-privacy.md has the argument for its guarantee.

The script's process has the budgets, the noise, the release time and the network. `passes` forwards each patient's
records to a worker process, which has the only model (`worker_model`, `worker_passes`, `measurements`) and returns the
sums of `bounded_sum`. Everything else computes with public values and those sums after their noise.
"""
