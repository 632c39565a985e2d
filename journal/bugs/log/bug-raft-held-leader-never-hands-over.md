# A leader that might not serve kept the leadership

- **Found by:** a model that tested release 0.3.0 on real processes.
- **Symptom:** after a forced recovery, the only replica without the archive's mount led, and refused every request.
- **Cause:** no cause of a handover looked at the gate's verdict.
- **Fix:** followers state in their probes whether they would serve, and a leader that has not for 2 s hands over to one of them. Without such a follower it stays, because `archive create` needs a leader.
- **Test:** `leader_without_its_archive_hands_over_to_a_follower_that_serves`.
