"""Conditional appends, transactions, page changes and the cache."""

import random
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from surgepage import Batch, Client, PageId, Transaction, Truncation, errors, list_entries


@pytest.fixture
def page_ids() -> list[PageId]:
    file = random.getrandbits(128)
    return [PageId(file, block) for block in range(3)]


def write_pages(*page_ids: PageId, data: bytes = b"x") -> Batch:
    batch = Batch()
    for page_id in page_ids:
        batch.write(page_id, 0, data)
    return batch


def test_conflict_names_its_pages_and_spares_later_batches(client: Client, page_ids) -> None:
    first, second, third = page_ids
    with client.open_writer() as writer:
        changed = writer.append(write_pages(first, second))
        refused = writer.submit(
            write_pages(first, third), unchanged_since=changed.start, read_pages=[second]
        )
        saved = writer.submit(
            write_pages(first, third), unchanged_since=changed.start, unchecked_pages=[first]
        )
        with pytest.raises(errors.ConflictError, match="have changed") as conflict:
            refused.wait()
        assert (conflict.value.pages, conflict.value.position) == ([first, second], changed.end)
        assert saved.wait().start == changed.end


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ({"read_pages": [(1, 1)]}, "need unchanged_since"),
        ({"unchanged_since": 2**60}, "past the end of the log"),
        ({"unchanged_since": 0, "read_pages": [(1, 1)] * 50_001}, "limit of 50000"),
    ],
)
def test_invalid_condition_saves_nothing(client: Client, page_ids, arguments, message) -> None:
    with client.open_writer() as writer:
        with pytest.raises(errors.InvalidRequestError, match=message):
            writer.append(write_pages(page_ids[0]), **arguments)
        end = writer.append(write_pages(page_ids[1])).end
    assert client.get_page(page_ids[0], end) is None


def test_threads_lose_no_increment(client: Client, page_ids) -> None:
    def increment_counter(transaction: Transaction) -> int:
        count = (transaction.get_page(page_ids[0]) or b"\0")[0] + 1
        transaction.write(page_ids[0], 0, bytes([count]))
        return count

    with ThreadPoolExecutor(8) as executor:
        counts = executor.map(client.run_transaction, [increment_counter] * 100)
        assert sorted(counts) == list(range(1, 101))


def test_transaction_reads_its_own_records(client: Client, page_ids) -> None:
    def change_pages(transaction: Transaction) -> list[bytes | None]:
        transaction.insert(page_ids[0], 7, b"debit")
        assert list_entries(transaction.get_page(page_ids[0]) or b"") == [(7, b"debit")]
        transaction.truncate(page_ids[1].file, 1).write(page_ids[2], 1, b"y")
        return transaction.get_pages(page_ids)

    with client.open_writer() as writer:
        writer.append(write_pages(*page_ids[1:]))
    pages = client.run_transaction(change_pages)
    assert pages == client.get_pages(page_ids) and pages[1] is None


def test_exception_saves_nothing_and_is_not_based_on_outdated_pages(
    client: Client, page_ids
) -> None:
    def refuse_transfer(transaction: Transaction) -> None:
        transaction.write(page_ids[1], 0, b"x")
        raise LookupError((transaction.get_page(page_ids[0]) or b"")[:1])

    with client.open_writer() as writer:
        for value in range(1, 30):
            # The next transaction may start from the position of this commit.
            client.run_transaction(lambda transaction: transaction.write(page_ids[2], 0, b"x"))
            writer.append(write_pages(page_ids[0], data=bytes([value])))
            with pytest.raises(LookupError) as error:
                client.run_transaction(refuse_transfer)
            assert error.value.args == (bytes([value]),)
    assert client.get_page(page_ids[1]) is None


def test_unchecked_page_causes_no_retry(client: Client, page_ids) -> None:
    def insert_entry(transaction: Transaction) -> int:
        writer.append(Batch().insert(page_ids[0], 1, b"other"))
        transaction.insert(page_ids[0], 2, b"own").unchecked_pages.add(page_ids[0])
        return transaction.conflict_count

    with client.open_writer() as writer:
        assert client.run_transaction(insert_entry) == 0
    assert list_entries(client.get_page(page_ids[0]) or b"") == [(1, b"other"), (2, b"own")]


def test_transactions_continue_after_an_exclusive_writer(client: Client, page_ids) -> None:
    def write_page(transaction: Transaction) -> None:
        transaction.write(page_ids[0], 0, b"x")

    client.run_transaction(write_page)
    with client.open_writer(exclusive=True), pytest.raises(errors.FencedError):
        client.run_transaction(write_page)
    client.run_transaction(write_page)


def test_page_changes_and_cache(cluster_file: Path, page_ids) -> None:
    client, file = Client(cluster_file, cache_size=1 << 20), page_ids[0].file
    with client.open_writer() as writer:
        written = writer.append(write_pages(page_ids[0]))
        with client.subscribe_page_changes(written.start) as changes:
            assert next(changes) == (written.start, written.end, [(page_ids[0], written.end)], [])
            while client.get_cache_statistics()["hit_count"] == 0:
                [(page, last_change)] = client.get_page_versions(page_ids[:1], written.end)
                assert page and last_change == written.end
            end = writer.append(Batch().truncate(file, 0)).end
            assert client.get_page(page_ids[0], end) is None
            assert next(changes).truncations == [(Truncation(file, file, 0), end)]


def test_cluster_of_another_format_gets_only_encoded_records(cluster_file: Path, page_ids) -> None:
    # Only the client takes the cluster's format for another one.
    config_path = cluster_file.with_name("ledger.toml")
    lines = [line for line in cluster_file.read_text().splitlines() if "record_format" not in line]
    config_path.write_text("\n".join(['record_format = "ledger"', *lines]))
    client, batch = Client(config_path, timeout=60), write_pages(page_ids[0])
    with pytest.raises(errors.InvalidRequestError, match='record_format is "ledger"'):
        client.run_transaction(lambda transaction: transaction.write(page_ids[0], 0, b"x"))
    with pytest.raises(errors.InvalidRequestError, match='record_format is "ledger"'):
        client.open_writer().append(batch)
    assert Client(cluster_file, timeout=60).get_page(page_ids[0]) is None
    client.run_transaction(lambda transaction: transaction.add_records(bytes(batch)))
    assert Client(cluster_file, timeout=60).get_page(page_ids[0]) is not None
