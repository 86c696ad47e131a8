# Incoming writes made a node refuse reads

Found by an independent tester (a model). Writes filled the incoming link, and restores failed at 0.4 of the outgoing link's rate.

**Cause.** Acknowledgements waited behind the uploads. The node took that delay for a queue of its own link, and its throughput for the link's rate. A smaller window did not shorten the delay, so the
estimate kept falling.

**Fix.** The node measures the rate of uploads that arrive without a gap. While it sends less than 0.8 of that, the delay counts as base latency. All restores now complete, at 200 MB/s and at 10 Gbit/s.

**Test.** `acknowledgements_behind_uploads_do_not_lower_the_estimate` in `tests/schedule/main.rs`.

**Cost.** Each piece of an upload takes the scheduler's lock. A node whose outgoing link is slower than its uploads estimates that link only in their gaps of 20 ms or more.
