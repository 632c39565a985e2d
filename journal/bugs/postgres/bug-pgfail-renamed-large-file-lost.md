# A renamed file above 1 MiB was lost under both names

Found by a model testing the failures of compute nodes.

**Symptom.** After a crash, the next primary had neither name.

**Cause.** The removal of the old name was saved at once, and the new name only at a checkpoint.

**Fix.** A large file's removal waits for a checkpoint that has saved every large file.

**Test.** `metadata::local_damage::renamed_large_file_has_one_of_its_names_at_all_times`.

**Cost.** A deleted large file returns if the primary crashes before a checkpoint.
