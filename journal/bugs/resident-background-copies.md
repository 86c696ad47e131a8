# Copies of background stores stayed resident

Found by an independent tester (a model).

- **Symptom.** After three background stores of 24 MiB, a client's resident memory stayed 23 MiB higher. The step was bounded, but broke the soak test's rule on growth.
- **Cause.** Freeing a mapping of up to 32 MiB raises glibc's thresholds for mapping and trimming. Later copies then come from an arena, which keeps their pages.
- **Fix.** A submitted copy of 1 MiB or more returns its pages with `MADV_DONTNEED` before it is freed.
- **Test.** `test_copies_of_background_stores_do_not_stay_resident`.
- **Cost.** Each such copy faults its pages in again, as those above 32 MiB already did. For sequential stores of 2 to 24 MiB on two shared cores,
  the client takes three to four times the CPU time, and stores 670 to 890 MiB/s instead of 1,600 to 2,600. `copy=False` is unaffected.
