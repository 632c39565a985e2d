# Waiting pages exceeded a worker's limit

- **Found by:** a model testing input limits.
- **Symptom:** 300 connections had 79,104 pages waiting at a worker, whose limit is 32,768.
- **Cause:** the check ignored the size of the new request, so each connection's reserve of 16 pages admitted 256 more.
- **Fix:** the request's pages count. The reserve stays, so that no client can lock out the others, and docs/security.md now states it.
- **Test:** `large_requests_of_many_connections_do_not_pass_the_limit_on_waiting_pages`.
- **Cost:** at the limit, a request of over 16 pages gets `not_yet_received` at once.
