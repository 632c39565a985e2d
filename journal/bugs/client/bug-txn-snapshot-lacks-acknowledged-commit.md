# A transaction's snapshot lacked a commit that was acknowledged before it began

- **Found by:** a model testing the clients on real processes.
- **Symptom:** Within 1 ms of the client's own commit, a quarter of the functions that read a file's size at `transaction.position` missed another
  client's append.
- **Cause:** Such an attempt reads at that commit's position, and the leader checks only the pages of `get_page`.
- **Fix:** Once a function has asked for its position, its attempt is repeated if it had such a snapshot, and the client uses none again. That also
  covers attempts that write. Python's `position` is a property, so functions that do not read it keep the shortcut. Deleting the shortcut was
  rejected, since it would add a round trip to every transaction of a loop.
- **Test:** `position_that_a_function_can_see_is_never_older_than_its_transaction`, `test_history_inside_attempts_has_every_acknowledged_append`.
- **Cost:** One `get_saved_position` for each transaction of a client that reads positions.
