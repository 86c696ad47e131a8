# No node served after a restore from before a rotation

Found by an independent tester (a model), as a regression of [ring-with-two-secrets.md](ring-with-two-secrets.md). Two nodes started on a snapshot
with three members and the retired secret. Neither served until the third member's key was deleted.

**Cause.** A refused node removed one member at most.

**Fix.** Once a majority of the members is replaced, including the one with its name, a node also removes the others: at once if they have exited, and
otherwise after 8 member timeouts of silence. A heartbeat or a new member restarts the count.

**Tests.** `majority_of_the_members_serves_on_a_snapshot_from_before_a_rotation`, `majority_of_the_members_removes_an_unreachable_member_after_eight_member_timeouts`
and `ring_keeps_its_secret_unless_a_majority_of_its_names_has_another`.

**Cost.** After a crash of all members, a majority that restarts with a wrong secret locks the others out.

**Open.** Other nodes still need the keys deleted. They have the inputs of misconfigured nodes beside members that will return.

| Case | Expected failure |
|---|---|
| At most half of the members restart | `one_of_two_members_serves_on_a_snapshot_from_before_a_rotation` |
| Fewer nodes start, under new names | `one_node_with_another_secret_replaces_two_members_that_have_crashed` |
| The member has another name, and its host is lost | `node_that_was_refused_joins_once_the_host_of_the_other_node_is_lost` |
