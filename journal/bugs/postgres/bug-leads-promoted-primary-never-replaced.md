# A promoted primary that reached only a follower was never replaced

- **Found by:** a model that tested an audit's leads.
- **Symptom:** After a change of the log's leader, no node accepted a write for 30 s.
- **Cause:** A follower forwarded the primary's renewals, but not its reports.
- **Fix:** [Reports change their route too](bug-second-primary-behind-follower-refuses-clients.md), so the primary keeps serving.
- **Test:** `client_whose_connections_the_leader_refuses_uses_a_distant_follower`.
