# Slow recovery when many nodes resume with full CPUs

Found in [earlier measurements](../client-restarts.md). **Open.**

**Symptom.** 120 nodes ran on 2 cores and 160 clients on 2 others, and 24 nodes paused for 12 s. Each row is one run of `tools/measurements/measure_restart.py`
with `--nodes 120 --memory 24MiB --clients 160 --seconds 60 --paused-nodes 24`. Neither had a late call or a wrong hit.

| `--rate` | Hit rate before | In each 3 s after the nodes resumed |
|---|---|---|
| 9,000 | 0.86 | 0.64, 0.73, 0.81, 0.79, 0.82, 0.79 |
| 30,000 | 0.86 | 0.43, 0.54, 0.51, 0.46, 0.69, 0.83 |

**Cause.** The resumed nodes rejoin empty, and handshakes, moves and the stores of the lost blocks then compete with reads for the CPU.

**Test.** `nodes_that_carried_their_load_recover_from_a_pause_like_nodes_with_idle_cpus` in the simulation is the expected failure. Its nodes pay CPU time for each handshake,
frame and block, and run the product's shedding. The costs are not measured: they are chosen so that 12 nodes just carry their load. From 2 to 22 s after five nodes resume,
the hit rate is 0.71, against 0.80 with the same lost blocks and no CPU costs. With three nodes the loss was 0.05, and fell to within 0.001 of the test's tolerance of 0.03. Clients and membership messages still take no CPU time.

**Attempts.** In that test, from a hit rate of 0.69 to 0.71:

| Change | Hit rate |
|---|---|
| Handshakes take no CPU time | 0.75 |
| No shedding at all | 0.68 |
| A rejected reserve makes no reads serial; parallel calls after a rejection | 0.69; 0.66 |
| Limits of 100 ms for reads and 50 ms for writes | 0.72 |
| No verdict on late replies for 3 s after a rejection | 0.71 |

So the rules of the shedding are not the cause, and neither are [the clients' exchanges](../cpu-overload.md), which take no time there. About half of the loss is from the handshakes: for 6 s after the nodes resume, 4 in 10 restores end as `node_stalled`.
The rest begins earlier. In the last 6 s of the pause, the stores on the seven remaining nodes succeed for 7,900 blocks, against 16,200 with idle CPUs.
