# A torn page of a free space map failed CREATE DATABASE

**Found by** a model reading the code.

**Symptom.** With such a page in the template, the statement failed its checksum.

**Cause.** The maps are copied without a lock. Searches ignore an invalid page, but a copy of the database verifies it.

**Fix.** A start restores a page with a wrong checksum as an empty one.

**Test.** `metadata::start_and_promotion::start_restores_no_torn_free_space_page`.

**Cost.** One checksum for each restored page.
