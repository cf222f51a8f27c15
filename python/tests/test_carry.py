"""The store of carried progress, across restarts and damage."""

import json

import numpy as np
import pytest

import moefed
from moefed.carry import CarryStore, Progress


def create_progress(value, record_ids):
    return Progress({"bank[2]": np.full((2, 3), value, np.float32)}, len(record_ids), {"records": np.array(record_ids)})


@pytest.fixture
def store(tmp_path):
    store = CarryStore(tmp_path)
    store.write_progress([(2, create_progress(1, [4, 7])), ("gate", create_progress(2, [9]))])
    return store


def test_progress_adds_up_across_a_restart(store, tmp_path):
    store.write_progress([(2, store.read_progress(2) + create_progress(0.5, [1, 7]))])
    progress = CarryStore(tmp_path).read_progress(2)
    assert (progress.token_count, progress.record_sets["records"].tolist()) == (4, [1, 4, 7])
    assert progress.deltas["bank[2]"].tolist() == [[1.5] * 3] * 2
    assert store.read_progress("gate", includes_deltas=False).deltas == {}
    assert store.read_progress(3) == Progress()


@pytest.mark.parametrize(("is_acknowledged", "expected"), [(True, {"gate": 3, 5: 1}), (False, {2: 2, "gate": 1})])
def test_updates_of_a_submission_take_effect_only_if_it_is_acknowledged(store, tmp_path, is_acknowledged, expected):
    store.write_progress([(2, None), ("gate", create_progress(3, [1, 2, 3])), (5, create_progress(4, [1]))], 8)
    restarted_store = CarryStore(tmp_path)
    assert restarted_store.pending_base_version == 8
    restarted_store.settle_submission(is_acknowledged)
    restarted_store.settle_submission(not is_acknowledged)
    assert CarryStore(tmp_path).get_token_counts() == expected
    assert len(list(tmp_path.glob("carry/*.npz"))) == 2


def test_failed_write_changes_nothing(store, tmp_path):
    with pytest.raises(moefed.InvalidInputError, match=r"tensor bank\[2\] is not finite"):
        store.write_progress([(2, create_progress(3, [1])), (3, create_progress(np.nan, [1]))], 8)
    assert store.get_token_counts() == CarryStore(tmp_path).get_token_counts() == {2: 2, "gate": 1}


def test_damaged_progress_is_discarded_with_its_tokens_and_a_warning(store, tmp_path, caplog):
    for path in tmp_path.glob("carry/*.npz"):
        path.write_bytes(path.read_bytes().replace(np.ones(6, np.float32).tobytes(), bytes(24)))
    with pytest.raises(moefed.StorageError, match="open the site again"):
        store.read_progress(2)
    assert CarryStore(tmp_path).get_token_counts() == {"gate": 1}
    assert "damaged carried progress of 2, with 2 tokens" in caplog.text


def test_store_of_a_later_format_is_refused(store, tmp_path):
    (tmp_path / "carry/index.json").write_text(json.dumps({"format": 2}))
    with pytest.raises(moefed.StorageError, match="has format 2, expected 1"):
        CarryStore(tmp_path)
