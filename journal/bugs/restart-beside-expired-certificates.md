Replaced by [the handover](../handover.md). The code that this entry describes is in 78f19f5.

# A rolling restart beside expired certificates loses blocks

Found by an independent tester (a model). The certificates of two or of all three nodes had expired, and each node restarted with a new one. None of 600 blocks remained.
Each drain that lost blocks logged "the drain ended early" with their exact number. When the files were replaced first, and the nodes reloaded them, all 600 remained.

**Cause.** The receiver opens the connection of a move, and rejects the sender's expired certificate. A restarted node still [reports ready](one-way-tls-mismatch.md) after 60 s, so the restart continues.

**Attempts.** The bug is open.

| Option | Verdict |
|---|---|
| Accept a member's expired certificate | Breaks the promise that certificates are verified. Not built. |
| The restarted node is not ready | The blocks stay on nodes to which no new client can connect, and a deployment that installs certificates by a restart never recovers. Not built. |

**Expected failure.** `rolling_restart_beside_expired_certificates_stops_or_keeps_all_blocks`.
