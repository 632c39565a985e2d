"""Open bugs of the archive and its commands."""

from expected_failure import check_promise, known_issue
from local_cluster import Cluster

from surgepage import Batch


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
