# One drive's fault or a changed order cost the blocks of other drives

- **Found by** an independent tester (a model).
- **Symptom.** A stall at the stop, or a full file system on the first drive, lost all blocks. After reordered flags, or a replaced drive and a failed start, healthy drives stayed out of use.
- **Cause.** The drives were flushed in turn, the only checkpoint was beside the first, and only its position identified a file.
- **Fix.** The drives are flushed in parallel, and two get the checkpoint. Each file has a random id, by which the import finds its records. Release 0.4.0 ignores the ids in both formats: a node with three drives kept all imported blocks through two upgrades and two rollbacks.
- **Test.** `drive_that_hangs_in_its_flush_does_not_prevent_the_other_drives_copy`, `reordered_drives_keep_their_blocks_and_a_replaced_one_loses_only_its_own`, `file_without_an_id_gets_one_and_keeps_it`.
- **Cost.** A node with several drives encodes and writes its checkpoint twice, in parallel; that was not timed. A checkpoint of 0.4.0 still depends on the order.
- **Options.** One copy beside the first drive that finishes is lost if that drive fails before the start, and 0.4.0 would not find it. Refusing a checkpoint with other ids would lose the healthy drives' blocks.

## Regression: an upgrade with swapped flags took all drives out of use

An independent tester (a model) found that a checkpoint of 0.4.0, which has no ids, was accepted beside any drive and matched by position. Its records then failed to verify, which counts as errors of the drives.
It is now valid only beside the first drive, where 0.4.0 writes it, and otherwise gives `bad_checkpoint`. A swap of later drives in that one restart cannot be detected from the checkpoint.
Test: `checkpoint_without_file_ids_is_imported_only_beside_the_first_drive`.

## A truncated file kept its id

The same tester let a start with too small a size fail on another drive. The corrected start imported records that were gone, and the drive was out of use in 15 of 15 samples.
A file now gets a new id before its truncation. As a cost, a start that enlarges a file and then fails loses that drive's blocks at the corrected start. A failed allocation keeps the id.
Test: `truncated_file_gets_a_new_id_and_a_failed_allocation_keeps_it`.
