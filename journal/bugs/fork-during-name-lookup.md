# A child that was forked during a name lookup never resolved a name

- **Found by** an independent tester (a model).
- **Symptom.** With a DNS name as the seed, a child got no ring in 44 of 369 starts, and its own `getaddrinfo` hung.
- **Cause.** The client's lookup thread held one of glibc's locks at the fork. glibc does not reset those.
- **Fix.** A fork handler delays new lookups, and waits until the running ones' threads have exited. The exit counts, because it takes the lock of the resolver's configuration again.
- **Options.** A wait without a limit would stop each fork, and so the whole interpreter, for the 10 to 30 s of a lookup while DNS is down. So the handler waits until a lookup is 1 s old.
  An older one waits for the network, without a lock. It can still end, and take a lock for microseconds, at the moment of a fork. A resolver in Rust would close that gap, but ignore `nsswitch.conf`.
- **Test.** `child_that_is_forked_during_a_name_lookup_resolves_names` replaces `getaddrinfo` by one that holds a lock for 100 ms.
- **Cost.** A fork waits for the running lookups, at most 1 s.
