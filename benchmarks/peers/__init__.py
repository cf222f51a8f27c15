"""Runs a workload file on Flower and on NVIDIA FLARE, with sparse downloads and per-expert token weights."""
