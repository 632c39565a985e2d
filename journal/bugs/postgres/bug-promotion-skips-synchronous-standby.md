# A promoted node's first commits could skip the synchronous standby

A lead from reading, which [a first attempt](../../reviews/postgres-promotion-leads.md) did not reproduce.

**Symptom.** The previous primary had set `synchronous_standby_names`. A session that had connected to the read node committed after the promotion without that standby. The commit was in the log.

**Cause.** Backends read a flag that the checkpointer sets when it reloads. The agent sends SIGHUP and then SIGUSR1, but the postmaster's loop can be past its check for a reload
when both arrive. It then forwards the promotion first, and recovery can end during a stall of the postmaster. The first attempt had considered only the checkpointer's stalls.

**Reproduction.** `signals::first_commit_after_a_promotion_waits_for_the_synchronous_standby` pauses the postmaster, and sends the startup process the signal that it would have forwarded.
Without the fix, the commit returns at once. The race has not been seen without that help.

**Fix.** The checkpointer reloads the configuration and updates the flag inside the checkpoint that ends recovery, whatever signals it has received.

**Cost.** One reload for each takeover.
