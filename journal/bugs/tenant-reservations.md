# One tenant took all reservations

Found by reading, and reproduced on a running node. With enough connections, one tenant's unfinished writes filled the node's limit, and every other tenant's were refused.

**Cause.** The limits were for one connection and for the node.

**Fix.** A tenant gets three quarters of the node's limit, and at least 192 MiB. Two such tenants can still fill it; a quota bounds each.

**Test.** `tenant_with_many_connections_does_not_take_all_reservations`.

**Cost.** A single tenant's unfinished writes may take three eighths of the memory instead of half: 18 GiB of 48.
