# Upgrading to a protocol that shares no ring

## Problem

Protocol 3 shares no ring with 0.3.0, which removes all code for mixed rings. The manual said to upgrade all nodes first. Engines would
then have had no cache until their own restart, and a purge with one release's command would have silently missed the other's nodes.

## Options

| Option | Engines without a cache | Needs |
|---|---|---|
| All nodes, then the engines | All, until each restarts | Nothing |
| A second cluster | None | Twice the machines, new seeds and tokens |
| Half of the nodes, the engines, the rest (chosen) | None | etcd; each ring has half of the memory meanwhile |

The coordinator speaks one protocol, so its users take the second option. The chart gets `node.partition` for the third.

## Noticing the old ring

| Option | Result |
|---|---|
| Old member keys exist | A crashed old node's key stays forever, so every later purge would fail |
| A seed refuses the protocol version | Misses old nodes that are no seeds. Kept as a second source, because it also works with the coordinator. |
| Watch the old keys during the purge | A repeated call can reach a node after the purge is complete, and would have no time to watch |
| Every 3 s, add a read of the modified old keys to a transaction (chosen) | One empty range without an old ring. With one, each new node reads each old record once in 3 s. |

The old ring counts as running for 7 s after one of its heartbeats was read. A ring whose `--member-timeout` is above about 40 s sends them
more rarely, and can be missed unless it has a seed.

`kvfence purge` exits with 3 in that case, so that a script can tell it from a purge that failed. The Rust call returns an error, because
its contract is that no block can be a hit.

## Measurement

`scripts/check_upgrade.py` upgraded four nodes on etcd from a release build of 0.3.0 and rolled them back, with the old release's token,
secret file and configuration files, and with six purges. Loads of 10 s followed each other throughout, and each release's checker found
no violation in its ring's history.

| Clients | Loads | Restored blocks that were hits, in each load | Compared hits |
|---|---|---|---|
| 0.3.0 | 9 | 90% to 99% | 410,541 |
| New | 8 | 93% to 99% | 352,278 |

The load has 100 prompts, so a refill is quick, and most hits came from the host cache, which a node's lease still has to confirm.
This shows that a cache exists at each step, and not what the refill of a large one costs. The chart's partition was only rendered.
