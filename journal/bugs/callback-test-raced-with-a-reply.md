# A test's close raced with the node's reply

Found by a developer (a model). On busy cores, `callback_may_submit_a_call_and_close_the_client` failed once in about 20 runs, with a hit instead of `client_closed`.

**Cause.** Its callback submits a restore and then closes the client. If that thread was preempted in between, the mock node answered first.

**Fix.** The mock node answers no get. The assertion is unchanged. With a random delay of up to 8 ms after a thread wakes another, the old test failed in 9 of 60 runs, and the new one in none.
