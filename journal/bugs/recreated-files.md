# A renamed file was refused, and a recreated one trusted

[End markers](../file-formats.md) have replaced every mechanism below.

Found by an independent tester (a model), and by reading. After two `sed -i` commands a lowered maximum age had no effect. A file that
was deleted and partly written again could drop a limit or install a part of a secret.

**Cause.** The inode number stood for the way in which a file was written. ext4 reuses it at once, and a recreated file may get a new one.

**Fix.** The creation time is part of a file's identity, and inotify tells a creation under the final name from a rename. A second tester found that the first
form of this refused a renamed symbolic link, and trusted a recreated directory. Events now apply to the previous target, and a deletion counts too.

A file that is incomplete at the start or at a rename stays open. A configuration without its last table is byte for byte another valid configuration,
and a failed writer leaves no other trace. Only an end marker tells them apart, and every released file lacks one.

**Test.** `two_changes_between_polls_are_judged_by_the_last` and `recreated_directory_is_a_creation_and_a_renamed_link_is_not`. Expected failure: `test_configuration_that_is_truncated_at_the_start_keeps_its_maximum_age`.

**Cost.** Up to three inotify instances for a server. An editor that recreates the file can no longer remove a limit; rename the file instead.

## A writer that has the file open

An independent tester (a model) showed that the argument above holds only once the writer has closed the file.

**Fix.** A read lease (`F_SETLEASE`) fails while any process has the file open for writing. At the start, a server waits
for the writer and reads under the lease; only a secret file whose last line is complete needs no wait. The lease's signal is SIGURG, because SIGIO would end the process.
NFS and SMB refuse a lease also without a writer, so only known local file systems are checked.

**Tests.** `test_start_waits_for_the_writer_of_the_configuration`,
`test_first_read_waits_for_the_writer_of_an_incomplete_secret` and `lease_excludes_writers_and_its_signal_does_not_end_the_process`.

**Cost.** A start fails after 10 s if a program keeps a complete configuration file, or a secret file without a final line end, open for writing.

**Still open.** A lease needs the file's owner or `CAP_LEASE`, which a node has under neither the unit nor the chart. Kubernetes mounts only complete files.
Expected failure: `test_start_waits_for_the_writer_of_another_users_configuration`.

## A reverted check at each reload

A reload also treated a renamed file as written in place if it had a writer, or if inotify had reported `IN_MODIFY` since the rename. An independent tester (a model) showed that
complete files were then refused until the next rename: after `touch -m`, after a rename before the writer's flush, and when writes to other files of the directory overflowed
the inotify queue. Blocks stayed hits after their new maximum age.

**Fix.** Both checks are deleted, and only the start takes a lease. The lease alone would still refuse a file that its writer keeps open, or extends after a poll.

**Tests.** `complete_file_takes_effect_if_it_is_renamed_before_it_is_closed` and `reload_of_a_renamed_file_does_not_wait_for_its_writer`.

**Open.** A poll cannot tell a renamed file's own writer from a later write in place. A truncation before the next poll is accepted, and a completion after it can be refused.
Expected failures: `file_that_is_truncated_just_after_its_rename_is_refused` and `renamed_file_takes_effect_if_its_writer_completes_it_after_a_poll`.
