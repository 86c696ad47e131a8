# Review of the design and its defaults

A model that wrote none of the code read the manual, the warnings that the programs log, the node's request handling and moves, and the client's breaker and router.
It did not read all of the source.

## Defaults

| Caveat | Can a default give a wrong hit or a leak? |
|---|---|
| The host cache should be on a tmpfs | **It could, if `/dev/shm` was on a disk**, as with a plain `emptyDir`. Since 3f4993b the default directory is used only on a tmpfs. |
| The admin address shows tenant names without a credential | Not from the command, which has no such address by default. **The chart and the sample `node.toml` open it** to their network. It shows names and counts, and no block. Not changed: a network policy needs the operator's selector for the monitoring system. |
| Without TLS, a host on the path can change blocks | Yes, for such a host. A default would need a certificate authority. Keys derived from the token could replace it, at the CPU cost of TLS. Not built. |
| Nothing erases a host cache while no client runs | The bytes stay readable for that user only, and are never a hit after a purge or their maximum age. |
| The node cannot lock its memory | Blocks can reach swap. The systemd unit prevents that, and refusing to start would stop `kvfence up` on most workstations. |
| Core dumps | No. The arena is left out. |
| Loopback needs no secret | Local users have full access, by design. Any other address is refused. |
| Tokens in an engine's logged configuration | No. The adapters have no setting for the token itself. |
| Moves and requests between nodes | No. They need a node's rights, which no issued token has. |
| `--outage-limit`, `--new-cluster`, `verified_*`, `constant_weights` | No. Each is off by default. |
| A write to the weights through `.data`; NaN in a reused page of a text model | Only if the user's code edits the weights in place, or the model overflows by itself. Not changed. |

## Design

- The node's rate estimate serves its own scheduler and the clients' breakers, so an error in the first opens the second. The [restored load tests](test-review.md#restored-tests) found one.
- A node without a lease answers at once, so its breaker stays closed and it has no substitute until its removal. In one upgrade from 0.2.0, that aborted 23,690 of
  the new clients' 60,795 block writes. It also applies to a node that is cut off from etcd alone.

## Dead and repeated code

A search for public items and dependencies without a use found only hooks that engines call, values of flags, and variants of the wire protocol.
A search for repeated lines found 89 pairs, and one for equal function names found 43. Two were the same logic and are merged: the soak's list of faults, and a parallel map in
the benchmarks. The others are trait signatures, constants and test fixtures.
