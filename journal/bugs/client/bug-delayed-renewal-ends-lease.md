# A delayed copy of a request undid a later request

- **Found by:** a model testing the clients.
- **Symptom:** After a partition of 1 s, an abandoned renewal for 5 s replaced a later one for 3,600 s, and the leased history was discarded.
- **Cause:** The leader applied requests in the order of arrival. Lease tags, overrides, caps and changes of servers had the same flaw.
- **Fix:** These requests name a `change_version` that the leader stated during their call, and it refuses them if their subject or the leader has
  changed since. A client's sequence number would not do, because an operator's commands are separate processes.
- **Test:** `delayed_copy_does_not_undo_a_later_request`, `renewal_names_a_version_that_the_leader_stated_during_its_call`.
- **Cost:** One more round trip for each such call. It needs an upgraded client and leader. For requests to single nodes, see
  ../operations/bug-delayed-operator-requests.md.
