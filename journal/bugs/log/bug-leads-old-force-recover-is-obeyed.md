# Replicas obeyed `log force-recover` of 0.2.0

- **Found by:** a model that ran the old binary against an upgraded cluster.
- **Symptom:** the command did not see the newer segments. It had both page servers emptied, and began an epoch that the archive then refused.
- **Cause:** replicas accepted its calls at any protocol version.
- **Fix:** every node refuses the [handshake](../../design/operations/protocol-versions.md#release-040) of an operator command before 0.3.0.
- **Rejected:** a refusal of the two calls that change a replica. The advice to empty page servers precedes them.
- **Test:** `operator_commands_of_0_2_0_are_refused`.
- **Cost:** `status` and the other commands of 0.2.0 no longer work.
