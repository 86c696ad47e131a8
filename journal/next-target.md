# Does the next target hold on real processes?

## The question for a whole machine

Do 48 nodes with disks serve 800 clients and 1,000 tenants within 50 ms plus 1 ms a block, at 60,000 lookups a second and at twice that, also while a rack is lost?
Is the amplification at most 1.05 once the disks are full? Three nodes on shared cores ran both commands, but cannot answer that. It needs 32 otherwise idle cores.
