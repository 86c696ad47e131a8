# A forked child's first calls used an old token

- **Found by** an independent tester (a model).
- **Symptom.** A child whose first call came after a complete rotation got `bad_credential` for 0.15 to 0.4 s.
- **Cause.** The child starts its polling thread at the first use, and a change needed two polls, 250 ms apart. The authority file had the same delay.
- **Fix.** The child's thread reloads the file at once, and the first use waits for that. The wait ends after 20 ms, so that a blocked file system makes no call late; the call then uses the inherited value.
- **Test.** `first_use_after_a_fork_has_the_current_contents` in `watched.rs`.
- **Cost.** Up to 20 ms for each of the two files, once in each child.
