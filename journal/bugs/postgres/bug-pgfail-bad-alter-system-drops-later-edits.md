# After one bad `ALTER SYSTEM`, reloaded edits were not saved

Found by a model testing the failures of compute nodes.

**Symptom.** A promoted node admitted a rejected role, and no new node started.

**Cause.** The file was archived unchecked. Every later check then failed, so each edit counted as invalid.

**Fix.** `ALTER SYSTEM` fails if PostgreSQL would not start with its result. If the saved configuration itself fails the check, edits are
saved unchecked.

**Test.** `metadata::invalid_configuration::alter_system_refuses_a_value_with_which_no_node_starts` and
`access_rule_is_saved_while_the_saved_configuration_fails_its_check`.

**Cost.** `ALTER SYSTEM` runs the configuration check. Dependent settings must be set in an order in which each step starts, such as `ssl`
after its files.
