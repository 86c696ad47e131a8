# Ending every call in time

With 4,000 clients on machines short of CPU, three calls in two runs ended more than 50 ms after their deadline. Reading the
driver gave five suspects. Each was confirmed by a directed test on the old driver, in which the call had not ended after 2 s or
the frames were reordered.

| Cause | Fix |
|---|---|
| Starting or ending a call waited for the state machine's lock, whose holder may be preempted | Callers and the deadline thread only try the lock. Otherwise they queue their input. |
| The deadline thread ran all queued events | It runs only its own input, and only if the queue is empty. |
| The thread that ended a call waited for that call's copies, which delayed other calls | Revocation sets a flag. The last copy to leave reports the call's end. |
| A panic after the state machine had removed a call left the call unfinished | The driver catches it, ends all calls, and starts a new state machine. |
| Commands were sent to a connection after the lock was released, so a `Cancel` could overtake its `Fetch` | They enter the connection's queue under the lock. Only the wake-up follows it. |

The driver alone now holds deadlines. If the state machine has not ended a call 20 ms after its deadline, the driver gives the
call an outcome that is correct whatever its progress: no hit for a read, and `unknown` for each block of a store. The request
to end the call is queued before the memory is revoked, so the state machine never takes a truncated copy for a node's fault.

## Options

None of these was timed.

| Option | Why not |
|---|---|
| Always use the fallback outcome at the deadline | A restore would lose the prefix that it has. |
| Always hand the end to another thread | Two threads must then be scheduled in time instead of one. |
| Continue with the state machine after a panic | Its invariants may be broken. |
| Close the client after a panic | The cache would be off until the engine restarts. |
| Send on the channel under the lock | The wake-up is a system call, and can preempt the lock's holder. |

## What remains

A call cannot end while a thread is inside a copy to or from its memory, so a preemption of that thread delays that one call.
So does a preemption inside one of the short locks on the input queue, the deadline table and the metrics, or of the caller's own
thread. The run with 4,000 clients was not repeated for this entry.

Copies can [now be interrupted](bugs/preempted-copy.md), and [fewer locks](bugs/late-calls.md#five-ways-to-wait-for-another-thread) remain.
