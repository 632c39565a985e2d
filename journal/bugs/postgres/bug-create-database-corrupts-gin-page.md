# `CREATE DATABASE` corrupted a GIN index of over 46 MiB

**Found by** a model testing PostgreSQL in plain use.

**Symptom.** In the copy, an index scan missed a row or failed. The damage was logged, so every later node and backup had it.

**Cause.** A page counted as a sequence's if its special space had 8 bytes and began with 0x1717. So does a GIN page whose right link is
block 5911. The commit zeroed its "`log_cnt`".

**Fix.** The page must also have exactly one item, of 41 bytes. Every index tuple's length is a multiple of 8.

The other tests of a page's kind were read again. Those for BRIN and GiST use page ids that no other built-in page has, and a BRIN repair
starts from the catalog. A false match of the remaining ones only retains a page, or logs it unchanged.

**Test.** `gin_page_whose_right_link_is_the_magic_number_is_no_sequence`.

**Cost.** None. GIN indexes in databases that a compute node has copied need `REINDEX`.
