"""Open bugs of the replicated log."""

import shutil

from expected_failure import check_promise, known_issue
from local_cluster import Cluster, wait_until

from surgepage import Batch


@known_issue
def test_record_survives_two_older_disks_when_no_process_knows_of_it() -> None:
    with Cluster(replica_count=3) as cluster:
        cluster.append_batch(Batch().write((1, 0), 0, b"old"))
        for node in cluster.replicas:
            cluster.run_command("ok-to-stop", "--wait=100s", f"log-replica:{node.id}")
        for node in cluster.replicas + cluster.servers:
            node.kill_process()
        majority = cluster.replicas[:2]
        # Restoring the archive too has the effect of a failure before the upload.
        directories = [cluster.archive_directory, *(node.data_directory for node in majority)]
        for directory in directories:
            shutil.copytree(directory, directory.with_suffix(".copy"))
        for node in majority:
            node.start_process()
        end = cluster.append_batch(Batch().write((1, 0), 0, b"new"))
        for node in majority:
            node.kill_process()
        for directory in directories:
            shutil.rmtree(directory)
            directory.with_suffix(".copy").rename(directory)
        cluster.remove_marks()
        for node in cluster.replicas:
            node.start_process()
        saved = cluster.create_client().get_saved_position()
        check_promise(saved >= end, f"{end} was acknowledged, but the log ends at {saved}")


@known_issue
def test_claim_fences_a_stopped_replica_that_cannot_reach_the_archive() -> None:
    with Cluster() as cluster:
        cluster.wait_until_archived(cluster.append_batch(Batch().write((1, 0), 0, b"x")))
        for node in cluster.replicas + cluster.servers:
            node.kill_process()
        replica, config_text = cluster.replicas[0], cluster.config_path.read_text()
        shutil.copytree(replica.data_directory, cluster.directory / "copy")
        copy_text = config_text.replace(replica.data_directory.name, "copy")
        copy_address = f"{cluster.host}:31450"
        cluster.config_path.write_text(copy_text.replace(replica.address, copy_address))
        replica.start_process()
        arguments = ["archive", "claim", "--old-replicas-are-stopped", "--accept-loss-after=0"]
        wait_until(
            "the copy has claimed the archive",
            lambda: cluster.run_command(*arguments, check=False).returncode == 0,
        )
        replica.kill_process()
        cluster.remove_marks()
        cluster.config_path.write_text(config_text)
        cluster.archive_directory.rename(cluster.directory / "unreachable")
        replica.start_process()
        end = cluster.append_batch(Batch().write((1, 0), 0, b"y"))
        check_promise(False, f"the old replica acknowledged position {end} after the claim")
