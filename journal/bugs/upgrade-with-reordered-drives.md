# An upgrade with reordered drives took them out of use

- **Found by** a developer (a model), by reading.
- **Symptom.** The restart that upgrades from 0.4.0 kept the first `--disk` flag and swapped later ones of equal size. The import said `kept`, but their records did not verify, so the drives kept failing. With three drives and real programs, 1,728 of 4,800 blocks were hits.
- **Cause.** A checkpoint of 0.4.0 has no file ids, so its drives were matched by their order.
- **Fix.** The import reads the oldest record of each such drive from the files of that size, and gives the drive's records to the file in which it verifies. It stops at a read that takes 5 s. The same run now has all 4,800.
- **Test.** `checkpoint_without_file_ids_finds_its_reordered_files`.
- **Rejected.** Dropping a drive's records after its first failed reads needs no I/O in the import, but loses the blocks, also after a passing error.
- **Cost.** One read for each drive in that restart, and more if the order has changed. The first flag must still stay, because 0.4.0 writes its checkpoint only there.
