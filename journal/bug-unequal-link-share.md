# A full link was shared by connection

Found by an independent tester (a model), with one tenant on four hosts and another on one.

**Cause.** A connection with a full socket gets no grant, so the other tenant's connections took the rest of the window. The kernel then served all sockets equally.

**Fix.** A tenant that has sent more than another one with a backlog sends on one connection at a time. That applies only while the link delivers 0.85 of its rate, so slow hosts cannot idle it.
The smaller share is now 0.50 at 200 MB/s, and 0.49 at 10 Gbit/s.

**Tests.** `tenants_get_equal_shares_although_the_kernel_shares_the_link_by_socket` and `a_tenant_with_a_slow_host_does_not_idle_the_link` in `tests/schedule/main.rs`.

**Cost.** Up to about 15% of a full link, if several tenants have only hosts that are slower than it.

**Still open.** The rule needs the link's rate. With only two client hosts, the node does not estimate it: `tenants_on_only_two_hosts_get_equal_shares` is expected to fail.
The rule also uses `--link-rate`, which was not measured.
