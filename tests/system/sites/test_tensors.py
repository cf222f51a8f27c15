"""Fused, shared and rounded tensors in a site's deltas."""

import numpy as np
from safetensors.numpy import load_file

import moefed
from system.harness import Cluster, create_directory, create_random_tensors


def test_fused_tensor_forms_do_not_depend_on_used_experts():
    """Regression: the documented forms of fused tensors depend on which experts a round happens to use.

    (a) A deltas file with whole fused tensors is refused if one layer has no counted expert. (b) `site sync --experts`
    writes `NAME` instead of `NAME[i]` if the list names every expert.
    """
    shapes = {"mlp.gate.weight": (2, 8), "mlp.experts.down_proj": (2, 8, 8)}
    tensors = {
        f"layers.{layer}.{name}": np.full(shape, 0.01, "f4") for layer in range(2) for name, shape in shapes.items()
    }
    cluster = Cluster(tensors, init_options=["--preset", "fused"], site_count=2)
    result = cluster.submit_files(0, 0, tensors, {0: 100, 1: 100})
    cluster.sync_site(0, "--experts", "0,1,2,3", check=True)
    names = sorted(load_file(cluster.directory / "s0.safetensors"))
    print(f"(a) {result.stdout.strip()}\n(b) {names}")
    assert not result.returncode and "layers.0.mlp.experts.down_proj[0]" in names, (
        "expected an acceptance and indexed names"
    )


def test_statistic_of_bf16_checkpoint_is_published_as_measured():
    """Regression: with a BF16 checkpoint, the site guide's commands publish a statistic that no site measured.

    `site sync` rounds the statistic to BF16, the site subtracts that copy, and the merge adds the delta to the exact
    master.
    """
    import torch
    from safetensors.torch import load_file as load_torch_file
    from safetensors.torch import save_file as save_torch_file

    NAME, path = "norm.running_var", create_directory() / "model.safetensors"
    model = create_random_tensors(0) | {NAME: np.full(4, 1000, "f4")}
    save_torch_file({name: torch.from_numpy(tensor).bfloat16() for name, tensor in model.items()}, path)
    cluster = Cluster(path, init_options=["--backbone", "shared"], site_count=2)

    def run_round(measured_values):
        for index, value in enumerate(measured_values):
            version = cluster.sync_site(index, check=True).json["version"]
            base = load_torch_file(cluster.directory / f"s{index}.safetensors")[NAME].float().numpy()
            cluster.submit_files(
                index,
                version,
                create_random_tensors(index, [0]) | {NAME: np.float32(value) - base},
                {0: 100},
                check=True,
            )
        return cluster.export_model(cluster.close_round(), "--dtype", "f32")[NAME][0]

    run_round([1001, 1003])
    published = run_round([0.25, 0.25])
    assert abs(published - 0.25) <= 1e-3, f"both sites measured {NAME} = 0.25, and the version has {published}"


def build_zeros(experts):
    return {"gate.weight": np.zeros((4, 2048), "f4")} | {
        f"experts.{expert}.w": np.zeros(64, "f4") for expert in experts
    }


def test_policy_change_merges_no_rounded_router_rows():
    """Regression: a deferred `quantized` submission has rounded router rows merged, if `gate_weighting` became `total`
    meanwhile.
    """
    cluster = Cluster(build_zeros(range(4)), description="", site_count=2)
    expected = np.random.default_rng(1).standard_normal((4, 2048), "f4") * np.float32(1e-3)
    with moefed.Site(cluster.get_kit(0)) as site:
        site.sync()
        cluster.submit_files(1, 0, build_zeros([0]), {0: 1}, check=True)
        cluster.run_command("settings", "set", "--gate-weighting", "total", check=True)
        cluster.close_round()
        assert (
            site.submit(0, build_zeros([0]) | {"gate.weight": expected}, {0: 1}, encoding="quantized").status
            == "deferred"
        )
    errors = np.linalg.norm(
        cluster.export_model(cluster.close_round(), "--dtype", "f32")["gate.weight"] - expected, axis=1
    ) / np.linalg.norm(expected, axis=1)
    assert errors.max() <= 1e-6, f"relative errors of the merged router rows: {errors}"


def test_shared_tensors_are_sent_if_an_expert_meets_floors_in_this_round():
    """Regression: with `round_records`, shared tensors are zeroed although an expert meets the floors in this round
    alone.

    The NumPy receipt is `accepted` and names nothing as withheld.
    """
    cluster = Cluster(
        create_random_tensors(0) | {"head.weight": np.zeros((4, 8), "f4")},
        init_options=["--backbone", "shared"],
        privacy="consortium",
        site_count=2,
    )
    deltas = create_random_tensors(1, [0]) | {"head.weight": np.full((4, 8), 0.5, "f4")}
    count = moefed.RecordCount(5020, round_records=5000)
    with moefed.Site(cluster.get_kit(0)) as site:
        receipt = site.submit(site.sync().version, deltas, {0: 5000}, records={0: count})
    print(receipt)
    value = cluster.export_model(cluster.close_round(), "--dtype", "f32")["head.weight"][0, 0]
    assert value == 0.5, f"head.weight is {value}, expected 0.5; the floor is 64 records and the round has 5000"
