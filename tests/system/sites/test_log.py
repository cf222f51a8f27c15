"""`moefed site log` lists what left the site, and nothing else."""

import numpy as np

from system.harness import Cluster, create_random_tensors


def test_log_does_not_list_excessive_input_as_sent():
    """Regression: `site log` lists an input beyond `max_abs_delta` as sent, although no delta left the site.

    `site submit` exits with 2 before it uploads any chunk.
    """
    cluster, deltas = Cluster(create_random_tensors(0, scale=0.02), site_count=2), create_random_tensors(1)
    cluster.run_command("settings", "set", "--max-abs-delta", "1", check=True)
    deltas["experts.0.w"][0, 0] = 5
    result = cluster.submit_files(0, 0, deltas, dict.fromkeys(range(4), 100))
    assert result.returncode == 2, result.text
    print(text := cluster.run_command("site", "log", "--config", cluster.get_kit(0), check=True).stdout)
    assert "no stored receipt" not in text, f"`site log` has {text.count('  sent  ')} lines of sent tensors"


def test_log_does_not_list_invalid_input_as_accepted():
    """Regression: `site log` lists an input that never left the site as sent and accepted.

    The first input has a NaN and is refused before any upload. The corrected one, for another expert, is accepted.
    """
    cluster = Cluster(create_random_tensors(0, scale=0.02), site_count=2)
    deltas = create_random_tensors(1, [0])
    deltas["experts.0.w"][0, 0] = np.nan
    assert cluster.submit_files(0, 0, deltas, {0: 100}).returncode == 2
    cluster.submit_files(0, 0, create_random_tensors(2, [1]), {1: 100}, check=True)
    log = cluster.run_command("site", "log", "--config", cluster.get_kit(0), check=True).stdout
    print(log)
    accepted_count = log.count("base version 0: accepted")
    assert accepted_count == 1, f"site log lists {accepted_count} accepted submissions for base 0, expected 1"


def test_corrected_submission_with_equal_counts_is_logged():
    """Regression: a submission with other deltas is not logged if its base and token counts equal those of the previous
    entry.

    The site is refused as an outlier, and submits corrected deltas, as the site guide says.
    """
    cluster = Cluster(create_random_tensors(0, scale=0.02), site_count=6)
    for index in range(5):
        cluster.submit_files(index, 0, create_random_tensors(index, [0]), {0: 100}, check=True)
    first = cluster.submit_files(5, 0, create_random_tensors(5, [0], scale=1), {0: 100}).json
    second = cluster.submit_files(5, 0, create_random_tensors(6, [0]), {0: 100}).json
    assert (first["reason"], second["status"]) == ("outlier", "accepted")
    print(cluster.run_command("site", "log", "--config", cluster.get_kit(5)).text)
    entry_count = len((cluster.get_state_directory(5) / "privacy-log.jsonl").read_text().splitlines())
    assert entry_count >= 2, (
        f"two different sets of deltas left the site in full, and the log has {entry_count} entries"
    )


def test_log_gives_no_epsilon_after_a_submission_without_noise():
    cluster = Cluster(create_random_tensors(0, scale=0.02), site_count=2)

    def read_last_line():
        return cluster.run_command("site", "log", "--config", cluster.get_kit(0), check=True).stdout.splitlines()[-1]

    assert read_last_line().endswith("more than epsilon 0.")
    cluster.submit_files(0, 0, create_random_tensors(1, [0]), {0: 100}, check=True)
    assert read_last_line().startswith("No epsilon bounds the patients' privacy loss")
