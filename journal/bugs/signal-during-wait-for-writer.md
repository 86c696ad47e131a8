# A start that waited for a file's writer ignored SIGTERM

Found by an independent tester (a model). While a process had the secret file open for writing, a node or coordinator ran for another 9 s after SIGTERM.
As process 1 of a container, so did a node that waited for its configuration file, and `kvfence token`.

**Cause.** The [wait](recreated-files.md) blocks the thread whose runtime would act on the signal. Before the handlers are installed, process 1 discards the signal.

**Fix.** The wait blocks SIGINT and SIGTERM, and fails once one is pending. The signal then takes its usual action. The log thread blocks signals, like all other threads.
All of these cases now end within 20 ms.

**Test.** `test_stop_signal_ends_the_wait_for_the_writer_of_a_secret`.

**Cost.** Such a start exits with an error, as it does after 10 s.
