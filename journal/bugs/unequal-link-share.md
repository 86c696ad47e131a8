# A full link was shared by connection

Found by an independent tester (a model), with one tenant on four hosts and another on one.

**Cause.** A connection with a full socket gets no grant, so the other tenant's connections took the rest of the window. The kernel then served all sockets equally.

**Fix.** A tenant that has sent more than another one with a backlog sends on one connection at a time. That applies only while the link delivers 0.85 of its rate, so slow hosts cannot idle it.
The smaller share is now 0.50 at 200 MB/s, and 0.49 at 10 Gbit/s.

**Tests.** `tenants_get_equal_shares_although_the_kernel_shares_the_link_by_socket` and `a_tenant_with_a_slow_host_does_not_idle_the_link` in `tests/schedule/main.rs`.

**Cost.** Up to about 15% of a full link, if several tenants have only hosts that are slower than it.

## Two client hosts

The rule needs the link's rate, which the node estimates only from three hosts. A tenant with one connection got 0.15 and 0.17 of 200 MB/s beside one with four.

**Fix.** Without that rate, the rule uses the sum of the hosts' rates, while the routes to all hosts with a backlog are saturated.
The smaller share was then 0.46 and 0.42, and 0.46 with one connection each. The link stayed full, also beside a host with a fifth of its rate.

**Failed attempt.** Estimating the link from two hosts while two tenants compete also gave equal shares in the model. But two slow hosts then lowered the estimate,
and the other readers' p99 rose from 9 to 100 ms.

**Tests.** `tenants_on_only_two_hosts_get_equal_shares` and `tenants_on_two_slow_hosts_fill_both_routes_and_leave_the_link_without_an_estimate`.

## Beside faster uploads

The node takes each queue for that of the uploads, so no path got a rate, and the rule was off: 14 gets against 167 in the model.

**Fix.** Without an estimate, the rule compares the link's rate with its recent peak, which needs no queue. That replaces the sum of the hosts' rates. The smaller share is 0.46 to 0.48 in the model, also with two hosts.

**Test.** `tenants_get_equal_shares_beside_faster_uploads`.

**Still open.** A tenant's reads on the node's own host count toward its share of the link, because one account serves the threads and the link. It then gets 0.32:
`tenants_get_equal_shares_of_the_link_although_one_also_reads_on_the_same_host` is expected to fail.
An earlier run with two hosts at 600 MB/s gave shares of 0.29 and 0.32, for a cause that was not isolated. That did not repeat: two runs gave 0.50 and 0.43 with the sum of the rates, and 0.50 twice with the peak.
