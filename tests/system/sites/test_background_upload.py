"""The lifetime and the result of `submit_in_background`."""

import threading

import moefed
from system.harness import Cluster, create_random_tensors


def test_upload_outlives_reference_to_its_site():
    """Regression: an `Upload` is cancelled when its `Site` is no longer referenced, although nobody closed that
    site.
    """
    cluster = Cluster(create_random_tensors(0, scale=0.02, shape=(256, 256)), site_count=2)

    def start_upload():
        site = moefed.Site(cluster.get_kit(0), max_uplink_mbps=2)
        return site.submit_in_background(0, create_random_tensors(1, [0], shape=(256, 256)), {0: 100})

    try:
        status = start_upload().wait().status
    except moefed.MoefedError as error:
        status = repr(error)
    assert status == "accepted", f"Upload.wait gave {status}, expected accepted"


def poll_upload(upload):
    while not upload.is_done(0.01):
        pass


def test_two_threads_get_receipt_of_one_upload():
    """Regression: an accepted background upload raises "the call ended without a result" if a second thread polls it.

    A progress thread calls `is_done(0.01)` while the main thread calls `wait()`.
    """
    cluster, errors, round_count = Cluster(create_random_tensors(0, scale=0.02), site_count=2), [], 20

    with moefed.Site(cluster.get_kit(0), max_uplink_mbps=1) as site:
        for _ in range(round_count):
            version = site.sync().version
            upload = site.submit_in_background(version, create_random_tensors(version, [0]), {0: 100})
            threads = [threading.Thread(target=poll_upload, args=[upload])]
            [thread.start() for thread in threads]
            try:
                upload.wait()
                [thread.join() for thread in threads]
                upload.wait()
            except moefed.MoefedError as error:
                errors.append(str(error))
            assert site.list_receipts()[-1].round == cluster.close_round()
    assert not errors, f"{len(errors)} of {round_count} accepted uploads raised {set(errors)}"
