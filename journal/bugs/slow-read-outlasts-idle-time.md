# One slow read made an idle node refuse restores

- **Found by** an independent tester (a model).
- **Symptom.** 5 s after a read of 4 s, 16 of 40 restores from disk were `overloaded`.
- **Cause.** The estimate of the read rate forgot only by the bytes read, and itself limited the reads that would correct it.
- **Fix.** A read's weight also halves in each second, and a drive that has been idle for 3 s has no rate.
- **A wrong guess.** With only that, one read of 300 ms after an idle time was the whole estimate, and another tester saw the next two restores refused. The slowest read no longer counts.
  A floor of 4 MiB under the measured bytes would have hidden drives below 3 MB/s.
- **Test.** `one_slow_read_does_not_outlast_an_idle_time_or_a_light_load`.
- **Cost.** After 3 idle seconds, a drive that is really slow takes its first burst without an estimate, as after a start. Those reads end at their deadlines instead of at once.
