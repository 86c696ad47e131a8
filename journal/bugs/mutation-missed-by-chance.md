# A mutation was missed by chance

CI's mutation stage failed once, and its output was cut before the line that named the run. The script now repeats each unexpected result at its end, with the violation of a failed control.

**Finding it.** We ran every pair once, printed its count of violations, and repeated those with the lowest counts. Two guesses were wrong:

| Suspect | Count | Result on busy cores |
|---|---|---|
| `node-lease,wall-clock-limit,epoch-end`: the woken node might learn of its removal before it answers | 1 | Caught in 37 of 37 runs |
| `client-max-age`: all blocks expire together | 2 to 5 | Caught in 37 of 37 |
| `writer-age` | 12 or 18 | **Missed in 3 of 13** |

The count hid the thin margin, because it counts blocks: 12 and 18 are two and three puts of six blocks. A real client wrote a duplicate only if a new prompt's group expired before the prompt did.
The auditor's own duplicates do not pass through the mutated code.

| Added to `duplicate-puts` | Result |
|---|---|
| A load with eight new prompts a second | About five puts in a run; still a matter of chance |
| A writer that stores from the middle of a run | None: nodes decide where a run splits, not the writer |
| Two writers of the same prompts, 2 s apart | Caught in 26 of 26, with as few as 6 blocks. The auditor had only 0.4 s to see the older copy. |
| The same, 1.5 s apart | Chosen: 8 to 13 separate puts in four runs, beside the earlier 2 to 4 |

The scenario's earlier loads, limits and checks are unchanged.

**A second test of the same CI run,** `reply_of_the_coordinator_outlasts_a_deep_queue`, failed in 11 of 60 runs on busy cores. Its proxy released a held reply and a later handshake at the same instant,
so the handshake could arrive first, which a queue does not allow. The proxy now delays new connections by the queue's depth: 0 of 120. The assertions are unchanged.

## A second pair

The repeats also missed `move-purge` in `join-faults`, in 2 of 6 runs on busy cores. In `drain-faults` it was caught in 6 of 6, with 8 to 24 violations.
In a join, the receiver must reach a purged block of the fenced sender in the last second of that sender's lease, and it pulls from several senders in turn.

| Option | Result |
|---|---|
| A writer of prompts that no reader stores again | 1 and 2 violations, so no gain. We had guessed that readers rewrote the purged blocks first. |
| A longer lease or an earlier release of the trap | Not tried: it changes the scenario's timing. |
| Run the mutation only in `drain-faults` | Chosen. Joins and drains share the mutated line, and three deterministic tests of the node fail without it. |

`join-faults` itself still runs with its purges. Its audit, and that of `drain-faults`, now also reads the prompts that left the workload in the last 10 s, because `move-lease` was once caught by a single block.
