# A child that was forked during a name lookup never resolved a name

- **Found by** an independent tester (a model).
- **Symptom.** With a DNS name as the seed, a child got no ring in 44 of 369 starts, and its own `getaddrinfo` hung.
- **Cause.** The client's lookup thread held one of glibc's locks at the fork. glibc does not reset those.
- **Fix.** A fork handler delays new lookups, and waits until the running ones' threads have exited. The exit counts, because it takes the lock of the resolver's configuration again.
- **Options.** A wait without a limit would stop each fork, and so the whole interpreter, for the 10 to 30 s of a lookup while DNS is down. So the handler waits until a lookup is 1 s old.
  An older one waits for the network, without a lock. It can still end, and take a lock for microseconds, at the moment of a fork. A resolver in Rust would close that gap, but ignore `nsswitch.conf`.
- **Test.** `child_that_is_forked_during_a_name_lookup_resolves_names` replaces `getaddrinfo` by one that holds a lock for 100 ms.
- **Cost.** A fork waits for the running lookups, at most 1 s.

## The wait held the GIL

- **Found by** an independent tester (a model), as a regression of the fix above.
- **Symptom.** While the name server was silent and one thread forked, 8 of 96 calls of other threads returned up to 0.63 s late.
- **Cause.** CPython calls `fork`, and so the handler, with the GIL. No other thread's call could return.
- **Fix.** A hook of `os.register_at_fork` delays new lookups, and waits for the running ones without the GIL. The handler then finds none.
  It stays for C programs, and for extensions that fork without Python's hooks.
- **Options.** Releasing the GIL inside the handler would let Python run while other libraries' handlers hold their locks.
  Omitting the handler in Python would bring the hang back for servers that fork in C.
- **Test.** `test_fork_during_a_name_lookup_does_not_delay_calls` blocks a real lookup on a named pipe. Without the fix, no call returned for 1.007 s.
- **Open.** `subprocess` with `user`, `group` or `extra_groups` calls `fork` without the hooks, and still waits with the GIL. It is the test's expected failure.
  The handler cannot tell that fork from a server's, whose child resolves names. Reading Python's current frame can allocate, while other handlers hold the allocator's locks.
  An audit hook for `subprocess.Popen` would slow every audited operation of the process. A shorter wait would bring the hang back for a slow lookup. None of these was built.
- **Cost.** The locks of hooks that were registered after kvfence's import, such as that of `logging`, are still held during the wait.
