# State from a resize was refused after an earlier purge

- **Found by** a developer (a model), who followed a lead from a review.
- **Symptom.** Ten seconds after a purge had returned, 20 nodes joined within 4 s. Of 4,000 blocks with a state time at the end of that interval, 2,880 were refused
  as `reservation_expired`. With 4 joins, none was. Reads do not use these versions, so no stored block was hidden.
- **Cause.** A node that [cannot decide by durations](earlier-state-refused.md) needs a ring version that includes the last purge and is a purge delay older than the state.
  The client sent only its last 8 versions, which were all younger.
- **Fix.** The list reaches back to the first version that is older than the longest purge delay, up to the 1,024 versions that fit in a message.
  A node that knows the purge's completion from the store needs no such version, so this matters for a purge whose completion was not recorded.
- **Test.** `state_from_right_after_many_ring_changes_is_accepted`, which also checks that state from before the purge is refused.
- **Cost.** Each block of such state carries about 25 bytes for each ring change of the 54 s before it.
