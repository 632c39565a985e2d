# A late write of `ages` admitted a pin of an expiring position

Found by a model testing branches and restores on real processes.

**Symptom.** `branch create` succeeded while a pass deleted its base.

**Cause.** The retention's start was a field of an object that a stalled write could replace with an earlier version.

**Fix.** Each pass also records the start in the name of an object under `retention-start/`, and readers take the highest. `ages` keeps its field for leaders of 0.3.0.

**Test.** `branch_faults::late_write_of_the_ages_admits_no_pin_of_an_expired_position`.

**Cost.** A write, a deletion and two listings for each pass.
