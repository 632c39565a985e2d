# Background threads

## The question for a large machine

With the archive's threads at full speed, which way of sharing the workers' cores keeps read p99 within a quarter of a run without an archive? It needs 16 dedicated cores beside the log and the clients.
