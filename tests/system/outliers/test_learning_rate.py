"""The outlier rule when `learning_rate` in `training_config` changes."""

from unittest.mock import patch

import numpy as np

from system.harness import ApiCluster, Cluster, create_constant_tensors
from system.harness.constant_submissions import close_round, get_json, submit_delta


def set_open_round_rate(cluster, rate):
    cluster.request_json("round", "pause")
    cluster.request_json("settings", "set", "--training-config", f'{{"learning_rate": {rate}}}')
    cluster.request_json("round", "resume")


def get_declaration(cluster):
    """Returns the manifest's field for a site that trains with the open round's `training_config`."""
    return {"training_config_hash": get_json(cluster, "/v1/round")["training_config_hash"]}


def test_commands_of_a_site_declare_the_configuration_of_its_sync():
    """The rate rises 100 times in the empty first round, between the sites' syncs and their submissions."""
    cluster = Cluster(site_count=6, settings={"round_duration": "1h"})

    def run_round(base_version, delta, rate_during_training):
        for site in cluster.sites:
            cluster.sync_site(site, check=True)
        set_open_round_rate(cluster, rate_during_training)
        deltas, tokens = create_constant_tensors(delta), dict.fromkeys(range(4), 100)
        for site in cluster.sites:
            cluster.submit_files(site, base_version, deltas, tokens, check=True)
        assert cluster.get_status()["acknowledged_count"] == len(cluster.sites)
        cluster.close_round()

    set_open_round_rate(cluster, 1e-4)
    run_round(0, 1e-4, 1e-2)
    run_round(1, 1e-2, 1e-2)


def test_configured_rise_refuses_no_deferred_site():
    """The sites declare no configuration."""
    cluster = ApiCluster(site_count=10, expert_count=2, expert_bytes=4096)
    rates_by_base, refusals = {}, []
    for round_number in range(1, 7):
        round_info = get_json(cluster, "/v1/round")
        rates_by_base[round_info["version"]] = round_info.get("training_config", {}).get("learning_rate", 1e-4)
        base_version = max(round_number - 2, 0)
        # In round 1 and 2, half of the sites each submit for base 0.
        sites = cluster.sites if round_number > 2 else cluster.sites[round_number - 1 :: 2]
        for site in sites:
            receipt = submit_delta(cluster, site, base_version, delta=rates_by_base[base_version])
            if receipt["status"] == "refused":
                assert receipt["reason"] == "outlier", receipt
                refusals.append((round_number, site))
        next_rate = 1e-4 if round_number < 3 else 1e-2
        cluster.request_json("settings", "set", "--training-config", f'{{"learning_rate": {next_rate}}}')
        close_round(cluster, round_number)
    assert rates_by_base[4] == 100 * rates_by_base[2], rates_by_base
    assert not refusals, f"with the rates {rates_by_base} by base version, these were refused as outliers: {refusals}"


def test_configured_rise_refuses_no_punctual_site_beside_deferred_ones():
    """The sites declare no configuration."""
    cluster = ApiCluster(site_count=5, expert_count=2, expert_bytes=4096)
    rates_by_base, refusals, false_reports = {}, [], []
    for round_number in range(1, 7):
        round_info = get_json(cluster, "/v1/round")
        rates_by_base[round_info["version"]] = round_info.get("training_config", {}).get("learning_rate", 1e-4)
        for index, site in enumerate(cluster.sites):
            base_version = round_number - (1 if index < 2 else 2)
            if base_version >= 0:
                receipt = submit_delta(cluster, site, base_version, delta=rates_by_base[base_version])
                if receipt["status"] == "refused":
                    assert receipt["reason"] == "outlier", receipt
                    refusals.append((round_number, site))
        next_rate = 1e-4 if round_number < 3 else 1e-2
        cluster.request_json("settings", "set", "--training-config", f'{{"learning_rate": {next_rate}}}')
        close_round(cluster, round_number)
        if round_number == 4:
            false_reports = [problem for problem in cluster.get_status()["problems"] if "OutlierMerged" in problem]
    assert not refusals and not false_reports, f"refused as outliers: {refusals}; reported as merged: {false_reports}"


def test_configured_rate_refuses_no_site_after_a_revert():
    """The sites follow `training_config`."""
    cluster = ApiCluster(site_count=10, expert_count=2, expert_bytes=4096)

    def submit_round():
        """Returns the sites that are refused as outliers."""
        round_info = get_json(cluster, "/v1/round")
        rate = round_info.get("training_config", {}).get("learning_rate", 1e-5)
        receipts = [submit_delta(cluster, site, round_info["version"], delta=rate) for site in cluster.sites]
        return [receipt["site"] for receipt in receipts if receipt["reason"] == "outlier"]

    next_rates = [1e-5, 1e-5, 1e-3]
    for round_number, next_rate in enumerate(next_rates, 1):
        assert not submit_round(), f"round {round_number} refused a site before the revert"
        cluster.request_json("settings", "set", "--training-config", f'{{"learning_rate": {next_rate}}}')
        close_round(cluster, round_number)
    cluster.request_json("model", "revert", "--version", "2")
    refused_sites = submit_round()
    assert not refused_sites, f"at the configured rate, these sites were refused as outliers: {refused_sites}"


def test_rise_in_an_empty_round_hides_no_outlier_among_new_sites():
    """The sites have no earlier figures."""
    cluster = ApiCluster(site_count=10, expert_count=2, expert_bytes=4096)
    sites = list(cluster.sites)
    cluster.request_json("settings", "set", "--training-config", '{"learning_rate": 1e-4}')
    for base_version in range(2):
        for site in sites[:4]:
            assert submit_delta(cluster, site, base_version, delta=1e-4)["status"] == "accepted"
        close_round(cluster, base_version + 1)
    cluster.request_json("round", "pause")
    cluster.request_json("settings", "set", "--training-config", '{"learning_rate": 1e-3}')
    cluster.request_json("round", "resume")
    assert get_json(cluster, "/v1/round")["training_config"] == {"learning_rate": 1e-3}
    for site in sites[1:]:
        assert submit_delta(cluster, site, 2, delta=1e-3)["status"] == "accepted"
    receipt = submit_delta(cluster, sites[0], 2, delta=0.2)
    close_round(cluster, 3)
    problems = [problem for problem in get_json(cluster, "/v1/status")["problems"] if "outlier" in problem.lower()]
    assert receipt["reason"] == "outlier", (
        f"200 times the RMS of all nine peers is {receipt['status']}, and the status reports {problems}"
    )


USUAL_RATE, HARMFUL_RATE = 1e-4, 1e-2


def test_replaced_rate_hides_no_faulty_expert():
    """An empty round has replaced the rate."""
    cluster = ApiCluster(site_count=6, expert_count=32, expert_bytes=1024)

    def set_rate(rate):
        cluster.request_json("settings", "set", "--training-config", f'{{"learning_rate": {rate}}}')

    def generate_faulty_delta(_, group):
        return np.full_like(cluster.initial_weights[group], USUAL_RATE * (1000 if group == 0 else 1))

    set_rate(USUAL_RATE)
    rates = [USUAL_RATE, USUAL_RATE, HARMFUL_RATE, HARMFUL_RATE]
    for base_version in range(3):
        for site in cluster.sites[base_version == 2 :]:
            assert submit_delta(cluster, site, base_version, delta=rates[base_version])["status"] == "accepted"
        set_rate(rates[base_version + 1])
        close_round(cluster, base_version + 1)
    cluster.request_json("round", "pause")
    set_rate(USUAL_RATE)
    cluster.request_json("round", "resume")
    for site in cluster.sites[1:]:
        assert submit_delta(cluster, site, 3, delta=USUAL_RATE)["status"] == "accepted"
    with patch.object(cluster, "generate_values", generate_faulty_delta):
        submission = cluster.create_submission("s0", 3, range(cluster.expert_count))
    receipt = cluster.send_submission(*submission)
    close_round(cluster, 4)
    problems = [problem for problem in get_json(cluster, "/v1/status")["problems"] if "outlier" in problem]
    assert receipt["reason"] == "outlier", f"the outlier is {receipt['status']}; the status reports {problems}"


def test_replaced_rate_hides_no_faulty_expert_of_a_regular_site():
    """The site has missed no round."""
    cluster = ApiCluster(site_count=6, expert_count=32, expert_bytes=1024)

    def set_rate(rate):
        cluster.request_json("settings", "set", "--training-config", f'{{"learning_rate": {rate}}}')

    def generate_faulty_delta(_, group):
        return np.full_like(cluster.initial_weights[group], USUAL_RATE * (1000 if group == 0 else 1))

    set_rate(USUAL_RATE)
    rates = [USUAL_RATE, USUAL_RATE, HARMFUL_RATE, HARMFUL_RATE]
    for base_version in range(3):
        for site in cluster.sites:
            assert submit_delta(cluster, site, base_version, delta=rates[base_version])["status"] == "accepted"
        set_rate(rates[base_version + 1])
        close_round(cluster, base_version + 1)
    cluster.request_json("round", "pause")
    set_rate(USUAL_RATE)
    cluster.request_json("round", "resume")
    for site in cluster.sites[1:]:
        assert submit_delta(cluster, site, 3, delta=USUAL_RATE)["status"] == "accepted"
    with patch.object(cluster, "generate_values", generate_faulty_delta):
        manifest, chunks = cluster.create_submission("s0", 3, range(cluster.expert_count))
    receipt = cluster.send_submission(manifest | get_declaration(cluster), chunks)
    close_round(cluster, 4)
    problems = [problem for problem in get_json(cluster, "/v1/status")["problems"] if "outlier" in problem]
    assert receipt["reason"] == "outlier", f"the outlier is {receipt['status']}; the status reports {problems}"


def test_replaced_rate_hides_no_outlier():
    """An empty round has replaced the rate."""
    cluster = ApiCluster(site_count=6, expert_count=2, expert_bytes=1024)

    def set_rate(rate):
        cluster.request_json("settings", "set", "--training-config", f'{{"learning_rate": {rate}}}')

    set_rate(USUAL_RATE)
    rates = [USUAL_RATE, USUAL_RATE, HARMFUL_RATE, HARMFUL_RATE]
    for base_version in range(3):
        for site in cluster.sites:
            assert submit_delta(cluster, site, base_version, delta=rates[base_version])["status"] == "accepted"
        set_rate(rates[base_version + 1])
        close_round(cluster, base_version + 1)
    cluster.request_json("round", "pause")
    set_rate(USUAL_RATE)
    cluster.request_json("round", "resume")
    assert get_json(cluster, "/v1/round")["training_config"] == {"learning_rate": USUAL_RATE}
    for site in cluster.sites[1:]:
        assert submit_delta(cluster, site, 3, delta=USUAL_RATE)["status"] == "accepted"
    receipt = submit_delta(cluster, "s0", 3, delta=2500 * USUAL_RATE)
    close_round(cluster, 4)
    problems = [problem for problem in get_json(cluster, "/v1/status")["problems"] if "outlier" in problem]
    assert receipt["reason"] == "outlier", f"the outlier is {receipt['status']}; the status reports {problems}"


def test_withdrawn_rate_hides_no_outlier_after_a_revert():
    """A harmful rate is corrected during a pause."""
    cluster = ApiCluster(site_count=10, expert_count=2, expert_bytes=4096)
    sites = list(cluster.sites)

    def set_rate(rate):
        cluster.request_json("settings", "set", "--training-config", f'{{"learning_rate": {rate}}}')

    set_rate(USUAL_RATE)
    for base_version, rate in enumerate([USUAL_RATE, USUAL_RATE, HARMFUL_RATE]):
        for site in sites:
            assert submit_delta(cluster, site, base_version, delta=rate)["status"] == "accepted"
        if base_version == 1:
            set_rate(HARMFUL_RATE)
        close_round(cluster, base_version + 1)
    cluster.request_json("round", "pause")
    cluster.request_json("model", "revert", "--version", "2")
    set_rate(USUAL_RATE)
    cluster.request_json("round", "resume")
    assert get_json(cluster, "/v1/round")["training_config"] == {"learning_rate": USUAL_RATE}
    for site in sites[1:]:
        assert submit_delta(cluster, site, 4, delta=USUAL_RATE)["status"] == "accepted"
    receipt = submit_delta(cluster, sites[0], 4, delta=HARMFUL_RATE)
    close_round(cluster, 5)
    problems = [problem for problem in get_json(cluster, "/v1/status")["problems"] if "outlier" in problem.lower()]
    assert receipt["reason"] == "outlier", (
        f"100 times the RMS of all nine peers is {receipt['status']}, and the status reports {problems}"
    )


def test_lowered_rate_refuses_no_new_site_that_began_before():
    """The rate falls 100 times in an empty round."""
    cluster = ApiCluster(site_count=6, expert_count=2, expert_bytes=1024)
    initial_rate, new_rate = 1e-2, 1e-4

    set_open_round_rate(cluster, initial_rate)
    for base_version in range(4):
        for site in cluster.sites[:-1]:
            assert submit_delta(cluster, site, base_version, delta=initial_rate)["status"] == "accepted"
        close_round(cluster, base_version + 1)
    set_open_round_rate(cluster, new_rate)
    for site in cluster.sites[:-1]:
        assert submit_delta(cluster, site, 4, delta=new_rate)["status"] == "accepted"
    receipt = submit_delta(cluster, cluster.sites[-1], 4, delta=initial_rate)
    assert receipt["status"] != "refused", f"the receipt of the site with the initial rate is {receipt}"


def test_lowered_rate_refuses_no_new_site_with_uneven_experts():
    """One expert has three times the RMS of the others."""
    cluster = ApiCluster(site_count=6, expert_count=32, expert_bytes=1024)
    initial_rate, new_rate = 1e-2, 1e-4

    def generate_uneven_delta(_, group):
        return np.full_like(cluster.initial_weights[group], initial_rate * (3 if group == 0 else 1))

    set_open_round_rate(cluster, initial_rate)
    for base_version in range(4):
        for site in cluster.sites[:-1]:
            assert submit_delta(cluster, site, base_version, delta=initial_rate)["status"] == "accepted"
        close_round(cluster, base_version + 1)
    declaration = get_declaration(cluster)
    set_open_round_rate(cluster, new_rate)
    for site in cluster.sites[:-1]:
        assert submit_delta(cluster, site, 4, delta=new_rate)["status"] == "accepted"
    with patch.object(cluster, "generate_values", generate_uneven_delta):
        manifest, chunks = cluster.create_submission(cluster.sites[-1], 4, range(cluster.expert_count))
    receipt = cluster.send_submission(manifest | declaration, chunks)
    assert receipt["status"] != "refused", f"the receipt of the site with the initial rate is {receipt}"


def test_lowered_rate_refuses_no_site_that_began_before():
    """The rate falls 100 times in an empty round."""
    cluster = ApiCluster(site_count=6, expert_count=2, expert_bytes=1024)
    initial_rate, new_rate = 1e-2, 1e-4

    set_open_round_rate(cluster, initial_rate)
    for base_version in range(4):
        for site in cluster.sites:
            assert submit_delta(cluster, site, base_version, delta=initial_rate)["status"] == "accepted"
        close_round(cluster, base_version + 1)
    set_open_round_rate(cluster, new_rate)
    for site in cluster.sites[:-1]:
        assert submit_delta(cluster, site, 4, delta=new_rate)["status"] == "accepted"
    receipt = submit_delta(cluster, cluster.sites[-1], 4, delta=initial_rate)
    assert receipt["status"] != "refused", f"the receipt of the site with the initial rate is {receipt}"
