# An awaited call hung on an event loop that a forked child inherited

Found by an independent tester (a model).

- **Symptom.** In the child, a store with a timeout of 0.5 s had no result after 4 s.
- **Cause.** The child's completion queue has a new eventfd, but the loop watches the parent's.
- **Fix.** While a task awaits a call, a timer also drains the queue. The child inherits the timer, so a task that was suspended at the fork resumes too.
  Registering the new eventfd would change the epoll instance that the child shares with its parent.
- **Test.** `test_child_awaits_a_call_on_an_inherited_event_loop`.
- **Cost.** A loop with awaited calls wakes every 100 ms, and an inherited one every millisecond.
