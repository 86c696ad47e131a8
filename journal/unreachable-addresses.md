# A node that cannot be reached at its address

## Problem

With a wrong `--advertise` on one of 8 nodes, the node joined, was ready and logged nothing. The prefix hit rate was 0.47
for as long as it ran. A firewall rule that is added later has the same effect.

## Options

Only the last one was built.

| Option | Verdict |
|---|---|
| The node connects to its own address | Fails behind NAT without hairpinning, and passes a rule that exempts local traffic |
| Clients report the node | Any token could remove any node |
| Peers check a node before it joins | Misses the later rule, and a ring of dead members would block every start |
| The node asks peers to call back | A rule in both directions leaves it without an answer |
| A majority of peers reports it | A partition into equal halves makes every node leave: each is reported by 4 of 7 |
| The node leaves if no check arrives | Peers of 0.1.0 send none, so the first upgraded node would leave |
| It leaves if no check arrives and a peer reports it through the store | Chosen |

## Details that each come from a case

- **A reporter needs contact with some node.** Release 0.1.0 worked with a network policy that blocks all traffic
  between nodes. Without this rule that cluster would lose every member.
- **Each check opens a connection.** The usual firewall accepts established connections, so an idle one would keep
  passing while new clients fail. It costs 8 handshakes in 3 s for each node, at any cluster size.
- **A refused handshake is a success**, unless it names another cluster. Otherwise an upgrade, a rotation or a client that
  fills the connection limit would remove nodes.
- **The node leaves by itself**, as on SIGTERM. Nobody deletes a key with a running lease, so fencing is unchanged.
- **Only a check lets it join again.** Retrying with a backoff would cost up to 18 s of misses for each attempt.

## Results

In simulated time the ring omits the node within 20 s, in clusters of 2 to 20 nodes, and has it again within 5 s of the
rule's end. A block of 5 s, one peer that still reaches the node, and a partition into halves of 2 or 4 nodes end no
epoch. In a large cluster that splits into halves, about 0.4% of the nodes have all 8 checkers on the other side and
leave; that is an estimate.
