# `/replica` returned 200 for a node that reached no page server

- **Found by:** a model that tested failover.
- **Symptom:** A load balancer kept sending clients to a node on which queries hung.
- **Cause:** The check ignored `storage_silence`, which only candidates measured.
- **Fix:** Every node but one at a fixed position measures it. `/replica` and `/primary` fail after `--failover-after`, and at least 2 s. `/replica` also fails while the log refuses the node's reports.
- **Test:** `checks_pass_only_while_a_node_serves`.
- **Cost:** In an outage of all page servers every check fails, so a load balancer closes sessions that would have waited.
