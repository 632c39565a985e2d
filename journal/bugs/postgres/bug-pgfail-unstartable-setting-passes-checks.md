# A `log_directory` that cannot be created passed both checks

Found by a model testing the failures of compute nodes.

**Symptom.** A start fenced the primary and then failed.

**Cause.** Neither the dry run nor the configuration check starts the logging collector.

**Fix.** Both now check that the collector could create its file.

**Test.** `metadata::invalid_configuration::unusable_log_directory_fences_nobody_and_reaches_no_later_node`.

**Cost.** None.
