# A repeated promotion brought back a dropped slot

Found by a model testing replication slots.

**Symptom.** The slot existed again, and could not decode.

**Cause.** A takeover added slot files, but removed none that a failed attempt had left.

**Fix.** A takeover removes the persistent slots in its directory first, and installs only complete files.

**Test.** `metadata::slot_files::promotion_drops_the_slot_files_of_an_earlier_attempt`.

**Cost.** None.
