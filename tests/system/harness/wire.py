"""Chunks, manifests and stripes as docs/api.md defines them, and the merge of docs/merge.md."""

import struct
import zlib

import numpy as np
from blake3 import blake3

GATE = -1
"""The group of the tensors that belong to no expert. An expert's group is its index."""


def encode_raw(values):
    data = np.asarray(values, "<f4").tobytes()
    return struct.pack("<BBII", 1, 0, len(data) // 4, zlib.crc32(data)) + data


def describe_chunks(chunks):
    """Returns a manifest's `chunks` for a dictionary from stripe to bytes."""
    return [
        {"stripe": stripe, "hash": blake3(data).hexdigest(), "length": len(data)}
        for stripe, data in sorted(chunks.items())
    ]


def compute_submission_id(manifest):
    hasher = blake3(derive_key_context="moefed manifest 1")
    for text in (manifest["cluster_id"].encode(), manifest["site"].encode()):
        hasher.update(struct.pack("<Q", len(text)) + text)
    hasher.update(struct.pack("<QQ", manifest["base_version"], len(manifest["tokens"])))
    for expert in sorted(manifest["tokens"], key=int):
        hasher.update(struct.pack("<II", int(expert), manifest["tokens"][expert]))
    hasher.update(struct.pack("<Q", len(manifest["chunks"])))
    for chunk in manifest["chunks"]:
        hasher.update(struct.pack("<I32sI", chunk["stripe"], bytes.fromhex(chunk["hash"]), chunk["length"]))
    hasher.update(struct.pack("<Q", manifest["nonce"]))
    for start, end in manifest.get("unused_tensors", []):
        hasher.update(struct.pack("<II", start, end))
    return hasher.hexdigest()


def compute_stripes(group_lengths, striping):
    """Returns (group, start index, end index) for each stripe. `group_lengths` maps a group to its value count."""
    stripes, multiple = [], striping["stripe_count_multiple"]
    for group, length in sorted(group_lengths.items()):
        required_count = -(-length // (striping["max_stripe_bytes"] // 4))
        rounded_count = -(-required_count // multiple) * multiple
        count = max(required_count, min(rounded_count, length // (striping["min_stripe_bytes"] // 4)))
        stripes += [(group, length * index // count, length * (index + 1) // count) for index in range(count)]
    return stripes


def merge_deltas(base, weighted_deltas):
    total = sum(np.rint(delta.astype("f8") * 2.0**40).astype("i8") * weight for weight, delta in weighted_deltas)
    weight_sum = sum(weight for weight, _ in weighted_deltas)
    return (base.astype("f8") + total.astype("f8") / (weight_sum * 2.0**40)).astype("f4") if weight_sum else base
