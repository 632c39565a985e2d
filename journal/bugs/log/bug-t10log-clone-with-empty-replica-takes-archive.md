# A clone took the archive once one of its replicas started empty

- **Found by:** a model testing the log.
- **Symptom:** a clone at new addresses, with the original's host names and mount points, was refused until one replica restarted on an empty volume. It then served without
  `archive claim`. Both clusters acknowledged different records at one position, and the archive got the clone's.
- **Cause:** an empty directory records no earlier addresses, so it did not count as relocated. The root of a new volume has the same host, path and inode as the original's, which made
  the replica a part of the owner. It then confirmed its peers.
- **Fix:** in a cluster of several replicas, a directory without recorded addresses proves nothing. Such a replica needs a majority of the owner's addresses, or a peer's confirmation.
  Once the process has recorded its directory in the archive, that counts again, so later moves of its peers do not affect it.
- **Test:** `empty_directory_of_a_clone_does_not_own_the_archive`.
- **Cost:** none measured. A majority that moves together with a change of the archive's URL needs `archive claim`, like any other.
