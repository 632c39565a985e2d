# A private key that root owned with mode 0640 was refused

**Found by** a model testing the agent under root.

**Symptom.** `ALTER SYSTEM SET ssl = on` failed the configuration check, although PostgreSQL accepts that key.

**Cause.** PostgreSQL allows group access only while root owns the key. The check's copy, every later node's copy, and the file itself after a
start belong to PostgreSQL's account.

**Fix.** A file of root that only its group may also read loses that permission when it is archived or given to the account. No group can
enter a node's directory anyway.

**Test.** `metadata::root_agent::private_key_of_root_is_valid_for_every_node`, which has the trigger only under root.

**Cost.** None. A key that an earlier release has imported keeps its mode, and needs `chmod 600` in the node's directory.
