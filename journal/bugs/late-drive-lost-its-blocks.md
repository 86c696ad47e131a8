# A late drive lost its blocks in three cases

- **Found by** an independent tester (a model), with drives that were mounted after the import.

| Case | Hits of 3,200 | Cause | Fix | Test |
|---|---|---|---|---|
| A second restart before the drive opened | 1,920 | The checkpoint had no id for an awaited file. | It has that id until the wait ends. | `late_file_keeps_its_records_through_a_second_restart` |
| Two late drives in swapped order | 1,392 | The import guessed each file's old index, and the other file removed the records there. | A file that opens takes its records from the closed drive that has them. | `late_files_keep_their_records_in_swapped_order` |
| An upgrade from 0.4.0 | 2,008 | Without ids, a closed drive got no records. | It gets those that [no open file verifies](upgrade-left-unverified-records.md), if no other drive of its size can be their owner. | `checkpoint_without_file_ids_keeps_the_blocks_of_a_late_file` |

- **Cost.** Each restart within `--restart-timeout` renews the wait for a dead drive. A swap visits each entry once under the disk's lock, which was not timed.
- **Changed test.** One case of `records_end_with_another_file_or_the_restart_timeout` demanded the loss at the second restart. It now restarts after the timeout.

Two cases are open, each with an expected failure:

| Case | What a fix needs | Test |
|---|---|---|
| Late drives of one size have changed their order, and one was replaced | The replacement must keep records for a file that may never open, or those need a place outside the drives. | `late_file_keeps_its_records_if_a_late_replacement_has_its_index` |
| In the upgrade from 0.4.0, a late drive has the size of another late, replaced or empty one, and neither is the first | A read at each late opening. A guess would take healthy drives out of use. | `checkpoint_without_file_ids_keeps_the_blocks_of_two_late_files_of_one_size` |
