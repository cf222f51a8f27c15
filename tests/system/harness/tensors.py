"""Small models and deltas as NumPy arrays, with the default tensor names."""

import numpy as np


def create_constant_tensors(value, experts=range(4), expert_count=4, size=64):
    return {"gate.weight": np.full((expert_count, 2), value, "f4")} | {
        f"experts.{expert}.w": np.full(size, value, "f4") for expert in experts
    }


def create_random_tensors(seed, experts=range(4), scale=1e-3, expert_count=4, shape=(64, 64)):
    generator = np.random.default_rng(seed)
    shapes = {"gate.weight": (expert_count, 8)} | {f"experts.{expert}.w": shape for expert in experts}
    return {name: generator.standard_normal(shape, "f4") * np.float32(scale) for name, shape in shapes.items()}
