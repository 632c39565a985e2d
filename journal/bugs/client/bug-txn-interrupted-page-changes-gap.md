# An interrupted `subscribe_page_changes` call dropped its item

- **Found by:** a model testing the clients on real processes.
- **Symptom:** With a raising SIGALRM handler, about 5% of the changes never arrived.
- **Cause:** The call removed the item and then ran `PageId.__new__`, which is bytecode, for each page. Handlers run in bytecode.
- **Fix:** The item is converted in its slot, without bytecode, and removed after the last check for signals. A wrapper in Python was rejected: a
  handler can run between its call and its `return`.
- **Test:** `test_interruption_loses_no_item_and_repeats_no_batch`.
- **Cost:** None.
