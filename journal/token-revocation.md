# Where does a revocation live, and what names a token?

**Problem.** A token was a MAC of its tenants and rights. It never expired, and a leak needed a new secret and new tokens for everyone.

**Decision.** A token of format 2 adds a serial number and two times, which its key covers. Revoked ids are a list in each node's reloaded configuration file.
One function, `Credential::check_validity`, decides for a handshake and for an open connection. A host-cache hit needs its node's confirmation in the same call, so closing the connection ends those too.

| Place of the list | Problem |
|---|---|
| etcd | A wipe or restore undoes it, a coordinator's restart too, and nothing can be revoked in an outage |
| The secret file | A file that ends after a whole line is accepted, because a removed secret must not wait. A truncation would undo a revocation. |
| A file of its own | Needs the end marker, the reload and the chart's mount a second time |
| The configuration file | Nodes can disagree. Each reports a count and a hash, which `status` and an alert compare. |

Three ways to lose an entry remained, and each is now an error: a file without markers that has the key, a reload to such a file, and a flag or variable that replaces the file's list.
The chart mounted the file only once it had a limit, so a first revocation would have waited for a rolling restart. It now always does.

| Id | Problem |
|---|---|
| The serial number | Released tokens have none |
| A hash of the claims | It would also revoke the tenant's token under the next secret |
| A hash of the key | None found. The node derives the key itself, so a client cannot choose its id. |

Released tokens with equal claims are the same bytes, so a replacement for a revoked one would be revoked too. `kvfence token` therefore prints format 2 even without an expiry, and its output is no longer repeatable.

An alert at a fixed 7 days would always fire for tokens that are renewed every hour. The token carries its time of issue, so the alert can use a tenth of the lifetime.
