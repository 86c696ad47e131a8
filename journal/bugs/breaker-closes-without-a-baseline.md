Replaced by [the nodes' statements](../link-statements.md), because this fix kept healthy nodes avoided for 30 s. Its code is in 67673e6.

# A breaker closed on a slow link, because its client had nothing to compare it with

`every_node_fault_with_and_without_host_caches` failed after the redesign of the search: with one node at a twentieth of its rate and host caches on, 2 of 400 breakers closed again. Seeds 2, 3 and 4 had 2, 1 and 0.

The pings showed the cause. Those clients had taken every block from their host caches, so they had no rate of another node. They compared the link's 19 MB/s with the assumed 10 MB/s, and it passed
as soon as the other clients had left and the queue had gone. The rule is the same in 78f19f5.

A ping that reports a rate which the client cannot judge is now no proof of a recovery. The breaker closes with the first block from another node, or after 30 s. No breaker closed on seeds 1 to 3.

| Option | Why not |
|---|---|
| A higher assumed rate | It fits one block size, and a healthy slow link would never pass |
| Stay open until there is a baseline | A client that only reads blocks of that node would never use it again |
