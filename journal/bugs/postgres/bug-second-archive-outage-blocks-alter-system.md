# An outage during a snapshot blocked ALTER SYSTEM

**Found by** a model testing compute nodes during archive outages.

**Symptom.** `ALTER SYSTEM` waited if the archive had stopped answering at one listing after a checkpoint.

**Cause.** That listing ran under the lock of the user's files.

**Fix.** The save takes the unusable chunks from a listing that precedes the lock.

**Test.** The project has none, because its silent archive cannot stop at a chosen request. A script with such an S3 proxy showed the bug and the fix.

**Cost.** None. A snapshot makes one listing fewer.
