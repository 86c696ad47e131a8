# A node deleted another program's file

- **Found by** an independent tester (a model).
- **Symptom.** A start or a stop deleted any file at `PATH.checkpoint`.
- **Cause.** The node deleted by name.
- **Fix.** It deletes only a regular file that starts like a checkpoint, or is empty as after a crash. Otherwise it logs the path.
- **Test.** `foreign_file_at_a_checkpoints_path_stays_and_another_drive_has_the_checkpoint`.
- **Cost.** That drive gets no checkpoint until the file is moved.
