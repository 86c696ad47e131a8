# An upgrade with swapped flags and a late or replaced drive kept a healthy drive out of use

- **Found by** an independent tester (a model).
- **Symptom.** After the upgrade from 0.4.0, 1,304 of 3,200 blocks were hits. The healthy drive failed again at each read, also after a restart.
- **Cause.** The import left out the records at the index of the late or new file, which were those of the healthy one. The [search for the files](upgrade-with-reordered-drives.md) then left the absent file's records on the healthy drive.
- **Fix.** The import keeps the records of all indexes until that search. It then removes those on a new file, and those whose owner stays uncertain beside a closed or new file.
- **Tests.** `checkpoint_without_file_ids_keeps_the_blocks_of_a_late_file`, `checkpoint_without_file_ids_loses_only_the_blocks_of_a_replaced_file`.
- **Cost.** Beside a late or new file of its size, a drive loses its blocks in that restart if its oldest record is damaged, or a read of the search stalls. A replaced file's records take index memory during the import.
