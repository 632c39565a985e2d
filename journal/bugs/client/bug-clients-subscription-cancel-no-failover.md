# Cancelled reads kept a subscription on a silent replica

- **Found by:** a model testing the clients. A model testing PostgreSQL saw it freeze a read node and fail its promotion.
- **Symptom:** 30 reads of 1 s returned nothing while the log advanced.
- **Cause:** the silence timer belonged to the cancelled future.
- **Fix:** the timer, the failure count and the connection attempt belong to the subscription.
- **Test:** `cancelled_reads_leave_a_silent_connection`.
- **Cost:** none.
