# A test's nodes joined another coordinator

`lost_membership_store` kills the coordinator and waits for both nodes to be fenced. It timed out in one of three runs of all tests, and in none of 560 runs by itself.

Each node had logged one failed transaction, and never the loss of its lease. Starting a new coordinator on the killed one's port gives exactly that log, and serving nodes.
So another test's coordinator probably got the port; the log names no address to prove it. The test now holds the port with a socket that refuses connections. Its assertions are unchanged.

Other tests that kill a process on an ephemeral port have the same race, with a chance of about 1 in 14,000 for each listener that starts meanwhile.
