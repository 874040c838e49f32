# BUG-3144: a forgotten node's id was issued again, and two programs shared a version

2027-01-09. Severity: medium. Status: fixed.

**How it showed.** An independent test of operations saw each once. A node that `add-node` had made never served. And two builds that both claimed one peer version could not talk.

**Cause.** `add-node` took the highest id in the cluster file and added one, so deleting a forgotten node's lines freed its id. No test compared messages between releases.

**Fix.** `init` and `add-node` keep the last id in the file `last-node-id`, beside the cluster file. Without that file, `add-node` goes on from 10,000. `status` warns of a forgotten node that runs.
A release now records the structure of its messages with its data folders. Builds between releases may still differ under one version. There is no cost.

**Tests.** `a_node_that_is_deleted_from_the_cluster_file_does_not_free_its_id`, with mutant 3144, and `messages_have_not_changed_under_a_version_that_a_release_spoke`, which has a record to compare from the next release on.

**A failed try.** It first counted the nodes' folders. An independent test of that fix deleted one, and got its id again.
