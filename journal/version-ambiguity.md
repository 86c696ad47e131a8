# A replaced model version cannot be told from an idle one

Two known issues remained after [three](bugs/second-version-evicted.md) [rounds](bugs/replaced-version-kept.md) [of fixes](bugs/burst-evicts-version.md):
a replaced version is evicted late, and a burst under another version evicts one in regular use. They are the two outcomes of one decision.

## Proof

A node holds C blocks. Version V has n blocks, with C/2 < n ≤ C, and any history, alone or beside a second model. Between two uses of V, a new or idle version W stores n blocks, once each.

- In run A, W has replaced V. The next n requests read W's blocks, and V is never used again.
- In run B, W's writes were a burst. The next n requests read V's blocks at the usual time, and W is never used again.

Until W's last write, every process has the same requests at the same times in both runs, because no request says which version replaces which. So the node then holds the same blocks in both:
w of W and v of V, with v + w ≤ C. Run A has at most w hits and run B at most v, so together they miss at least 2n − C blocks. The first issue asks for w = n, and the second for v = n.

This holds for every history. A rule that removes one issue for a history creates the other for it; the reverted attempt against bursts did exactly that.
A learned value of a version is also a function of the history. An operator who knows can purge the replaced version, which is the missing input.

## What can be promised

The runs differ from the next request on, so the remaining question is how long a wrong choice lasts. The wrong guess was that it lasts for four idle periods, and that a new model for versions was needed.
The reuse model sees the returning ghosts, and corrects it sooner.

C is 2,000 and n is 1,600. V has one pass a minute for 20 minutes, beside new chains of 16 blocks of a second model. W is a new version. The cells have the prefix blocks of the first three passes after W's writes.

| New chains a minute | Run A | Run B |
|---|---|---|
| 0 | 1,600, 1,600, 1,600 | 0, 1,600, 1,600 |
| 1 | 364, 1,600, 1,600 | 1,566, 1,600, 1,600 |
| 10 | 584, 1,600, 1,600 | 861, 1,600, 1,600 |
| 100 | 0, 1,419, 1,600 | 1,600, 1,600, 1,600 |

In the first pass, both runs together have 1,445 to 1,930 of the 2,000 possible hits. If W is the second model, the results are similar. So the policy is unchanged.

| Option | Verdict; none was built |
|---|---|
| No rule for versions | Loses run A's first pass also for a tenant with one model, which is the usual upgrade ([eviction.md](eviction.md#a-new-model-version)) |
| Evict V once W's ghost hits exceed V's size | The same loss, and the reuse model already reacts within that time |
| Evict V only where LRU would | Loses run B also for a version whose idle periods are known |

**Test.** `version_that_stays_in_use_after_a_burst_of_another_recovers_within_two_passes` runs both continuations of eight histories. It replaces the two expected failures.
