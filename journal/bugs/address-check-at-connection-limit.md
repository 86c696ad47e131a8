# A node at its connection limit refused address checks

**Found by** an independent tester (a model). With 100 clients and a limit of 25, a restarted node stayed unready. It could also lose its disk, or leave as unreachable.

**Cause.** The check connected in the role of a client. The checker counted the refusal as a pass, but joins, restart keys and the decision to leave need the check to arrive.

**Fix.** It connects as a node, like all other membership messages.

**Cost.** None.

**Test.** `address_check_connects_as_a_node`.
