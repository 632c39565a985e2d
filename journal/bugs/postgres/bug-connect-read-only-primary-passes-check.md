# `/primary` returned 200 on a node that refused writes

- **Found by:** a model that tested the connectors.
- **Symptom:** With `default_transaction_read_only = on`, the check passed and a write failed with 25006.
- **Cause:** The agent did not know the setting.
- **Fix:** The library's heartbeat states it. A value for one database or role does not count.
- **Test:** `checks_pass_only_while_a_node_serves`.
