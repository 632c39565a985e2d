# Two restores with one cluster id shared a pin

Found by a model reading the code.

**Symptom.** The first to finish deleted the pin of the other, which had taken writes.

**Cause.** A pin was identified by the position and the cluster id.

**Fix.** The pin records the archive's id. The second restore gets no pin, and so takes writes only after its copy.

**Test.** `branch_faults::archives_with_one_cluster_id_share_no_pin`.
