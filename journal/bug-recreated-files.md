# A renamed file was refused, and a recreated one trusted

Found by an independent tester (a model), and by reading. After two `sed -i` commands a lowered maximum age had no effect. A file that
was deleted and partly written again could drop a limit or install a part of a secret.

**Cause.** The inode number stood for the way in which a file was written. ext4 reuses it at once, and a recreated file may get a new one.

**Fix.** The creation time is part of a file's identity, and inotify tells a creation under the final name from a rename. A second tester found that the first
form of this refused a renamed symbolic link, and trusted a recreated directory. Events now apply to the previous target, and a deletion counts too.

A file that is incomplete at the start or at a rename stays open. A configuration without its last table is byte for byte another valid configuration,
and a failed writer leaves no other trace. Only an end marker tells them apart, and every released file lacks one.

An independent tester (a model) showed that this argument holds only once the writer has closed the file. Until then, a read lease (`F_SETLEASE`) detects it.
That is not built: it needs the file's owner or `CAP_LEASE`, which a node has under neither the unit nor the chart, and a program may keep a complete file open.

**Test.** `two_changes_between_polls_are_judged_by_the_last` and `recreated_directory_is_a_creation_and_a_renamed_link_is_not`. Expected failure: `test_configuration_that_is_truncated_at_the_start_keeps_its_maximum_age`.

**Cost.** Up to three inotify instances for a server. An editor that recreates the file can no longer remove a limit; rename the file instead.
