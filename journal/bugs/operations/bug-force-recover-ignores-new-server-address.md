# No forced recovery was possible if a page server's replacement had a new address

**Found by** a model testing the log service. 092edbd has it too.

**Symptom.** Two of three machines, each with a log replica and a page server, were replaced at new addresses. `log force-recover` said
"page server 0 must be running" with the lost machine's address, and `servers add` needs a leader.

**Cause.** `check_page_servers` lists the servers of `cluster.toml`, but `Client::call_worker` connects to the address in the shard map.

**Fix.** If the connection to the map's address fails or times out, the command queries the configured address. A process that answers at the
map's address is still the one that is checked.

A later tester found that the command still refused if another node had taken the map's address, since a refused handshake stopped it. Any error there now leads to the
configured address, and the operator confirms that the old process has stopped (`log_recovers_if_page_servers_have_taken_each_others_addresses`).

**Test.** `log_recovers_with_a_replaced_page_server_at_a_new_address`. One run on real processes, which CI does not repeat, had an empty
replacement and an old process that was ahead of the log. The command refused.

**Cost.** A silent address delays the command by its timeout. An old process that does not answer needs the operator's confirmation
(bug-force-recover-takes-absence-for-loss.md). While an old process answers, the one at the configured address is not checked, as before.
