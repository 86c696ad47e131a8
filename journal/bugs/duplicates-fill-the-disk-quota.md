# Duplicates made a receiver decline blocks that fit its disk quota

- **Found by** an independent tester (a model).
- **Symptom.** After a rolling restart, a removal lost 216 of 4,800 blocks, although all needed 78% of the remaining quota.
- **Cause.** `predict_move` compared all of the tenant's records with the quota. So did the rule that refuses a block older than the tenant's oldest.
- **Fix.** Both leave out the duplicates, which the quota removes first.
- **Test.** `duplicates_leave_their_part_of_the_quota_to_an_older_moved_block`.
- **Cost.** With a disk quota, a forecast visits each of the tenant's namespaces.
