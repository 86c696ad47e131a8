# A temporary fault during a restart lost the disk

- **Found by** an independent tester (a model).
- **Symptom.** 256 of 1,600 blocks hit after a name that was stale for 20 s, or a firewall rule that was 10 s late. A member timeout of 500 ms beside peers with 6 s lost 16 of 40 restarts, and 20 joins during the absence hid the key.
- **Cause.** The claim ended after one member timeout and asked only the current successors. An epoch imported before any peer had its key, so its end lost the records. So did its end during the import.
- **Fix.** The claim starts once most successors have reached the epoch, and lasts for `--restart-timeout`. It asks each member that can have been a successor, 8 at a time. The next epoch repeats an unfinished import. Peers count their 30 s from the end of `Standby`. The five conditions are unchanged, and their model already has repeated claims and no timeouts.
- **Test.** The membership tests in `restart_keys.rs`, and `epoch_that_ends_during_its_import_leaves_the_checkpoint_to_the_next_one`.
- **Cost.** A node stays `Standby` for up to `--restart-timeout` while no peer releases the key and one that may have it does not answer. Peers keep the key for that time too.
- **Options.** Sending the new key with the claim would need a new message, and a peer of 0.4.0 would not take it.
