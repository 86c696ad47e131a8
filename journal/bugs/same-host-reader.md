# A reader on the node's host waited for its tenant's share of the link

Found by an independent tester (a model), in the fix of unequal shares. Such a reader got 15 MB/s instead of 60 while its tenant filled the link.

**Cause.** The scheduler held back all connections of a tenant that was ahead.

**Fix.** It holds back only those that use the link. The reader gets 280 MB/s in the same setup.

**Test.** `reader_on_the_same_host_is_not_held_back_by_its_tenants_share_of_the_link`.

**Cost.** A choice now looks at the candidates of a tenant that is ahead, instead of skipping them together.
