# Health checks probe on request

`ok-to-stop` and `/readyz/node` each derived health from a node's status, with different predicates. Both passed for nodes that could not serve:
a status shows a disk or a link only while it is used, and the links that matter after a stop are not in use before it.

Now `monitoring/src/readiness.rs` has the only predicates, and `probe_node` makes a node sync a write to a file without a name and connect to the named replicas.

| Option | Why not |
|---|---|
| Compare synced positions only | It is kept, since it shows a backlog, but it says nothing about an idle node. |
| Append a test entry to the log | The checks have a reader's credential, an exclusive writer keeps others out, and an entry without records reaches no page server's disk. |
| Probe periodically, and report a problem | Every node would sync for nobody, and the answer would be up to a period old. |
| Read the links from `unreachable_address` | It appears after 3 s, and page servers have none. It only stands in for replicas of 0.3.0. |

Requests within 100 ms share a sync, so that many `/readyz` callers cannot load the log's disks. A full disk passes the probe: the node has reserved space, and its status says whether that is used up.
