"""Open bugs of the archive and its commands."""

from expected_failure import check_promise, known_issue
from local_cluster import Cluster, poll_until

from surgepage import PAGE_SIZE, Batch
from surgepage.errors import CorruptError


@known_issue
def test_export_includes_the_highest_block() -> None:
    with Cluster() as cluster:
        end = cluster.client.open_writer().append(Batch().write((1, 2**32 - 1), 0, b"x")).end
        cluster.wait_until_archived(end)
        # The second run verifies the files as `import` does.
        for _ in range(2):
            output_option = f"--output={cluster.directory / 'pages'}"
            result = cluster.run_command("export", output_option, check=False)
            messages = ["File too large", "fewer than 2^32"]
            check_promise(not any(message in result.stderr for message in messages), result.stderr)
            assert result.returncode == 0, result.stderr


@known_issue
def test_page_that_is_damaged_on_every_copy_is_repaired_from_the_archive() -> None:
    image = b"payment!" * (PAGE_SIZE // 8)
    with Cluster(policy="idle", history="1s") as cluster:
        cluster.apply_batch(Batch().write_image((1, 0), image))
        # The commit of this batch includes the image, so a restart does not replay the first one.
        end = cluster.apply_batch(Batch().write((2, 0), 0, b"x"))
        cluster.wait_until_archived(end)
        for server in cluster.servers:
            server.stop_process()
            path = server.data_directory / "worker-0" / "images"
            contents = path.read_bytes()
            assert image in contents
            path.write_bytes(contents.replace(image, image.upper()))
        for server in cluster.servers:
            server.start_process()

        def read_page() -> bytes | None:
            try:
                page = cluster.client.get_page((1, 0), end)
            except CorruptError:
                return None
            assert page == image
            return page

        check_promise(bool(poll_until(read_page, 5)), "the page is still corrupt after 5 s")
