"""Open bugs in the time and memory that page servers use."""

from compute_records import encode_compute_record
from expected_failure import check_promise, known_issue
from local_cluster import Cluster, poll_until, wait_until

from surgepage import Batch
from surgepage.errors import UnavailableError


@known_issue
def test_no_read_waits_for_seconds_of_redo() -> None:
    record = encode_compute_record(block=0, redo_micros=1000)
    with Cluster(enable_test_features=True) as cluster:
        end = cluster.client.open_writer().append(record * 100_000).end
        cluster.wait_for_workers("has the batch", lambda worker: worker["received"] == end)
        assert cluster.client.get_page((1, 1), end) is None
        try:
            cluster.create_client(timeout_seconds=2).get_page((1, 0), end)
        except UnavailableError as error:
            check_promise(False, f"the read waits for the batch's redo: {error}")


@known_issue
def test_truncation_frees_the_page_table() -> None:
    with Cluster(policy="idle", history="1s") as cluster:
        batch = Batch()
        for block in range(20_000):
            batch.write((1, block), 0, b"x")
        cluster.apply_batch(batch)
        cluster.apply_batch(Batch().truncate(1, 0))
        cluster.wait_for_workers("is empty", lambda worker: worker["stored_page_count"] == 0)

        def get_index_bytes() -> int:
            workers = wait_until("a worker answers", cluster.list_workers)
            return int(max(worker["index_bytes"] for worker in workers))

        is_freed = poll_until(lambda: get_index_bytes() < 20_000, 5)
        check_promise(bool(is_freed), f"an empty store has {get_index_bytes()} bytes of index")
