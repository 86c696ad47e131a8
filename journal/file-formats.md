# Files that mark their own end

A prefix of a valid secret or configuration file was another valid file. Three mechanisms guessed whether a file was complete from the way in which it had
been written: inode identity, inotify and read leases ([first design](changing-files.md), [its bugs](bugs/recreated-files.md)). Five known issues remained, one of them
caused by the lease, and the lease did not work under the shipped unit or the chart.

| Option | Verdict |
|---|---|
| Another signal from the file system | A writer that fails leaves no trace but the contents |
| Require a marker in every file | No released file would open |
| **A file declares a format that has a marker** | Exact for those files. The others are compared with their predecessor at every reload. |

The declaration must be recognizable in every prefix that could load. So `format = 2` is the first key, a file without a key is refused,
and `kvfs1.` is shorter than the shortest plain secret. A file with one such secret may have no plain one, so a note is never a secret.
A secret file has no end marker of its own: one that ends after a whole secret only revokes the next, and rotation stays `cat` and `head`.

PEM files cannot get a marker. The wrong first plan was to refuse a shorter chain at every reload, which would block a valid renewal until the certificate expires.
A chain that reaches an authority is complete, so only a coordinator without an authority file compares lengths.

**Costs.** A start no longer waits for the writer of a file in the old formats. A rename no longer lets such a file remove a limit, or add a plain secret without a line end;
the whole change is refused, with an error that names the markers. An empty configuration file is refused. Releases up to 0.3.0 cannot read the new formats.

**Tests.** `no_part_of_a_file_of_format_2_loads` and `no_part_of_a_file_with_checksums_has_another_key` try every prefix. Of 36 generated variants of the two
sample files (line ends, byte order mark, spacing, quoting), none was misread. Two led to changes: `format = "2"` is accepted like other quoted numbers,
and a secret file with only carriage returns names that cause even if it starts with a comment.

## A file with only comments

The first version refused every file without a key, because comments could precede `format = 2`. A tester found that 78f19f5 had opened a file that said
only `# No limit.`, and that a node with it no longer started. `format = 2` must now be in the first line, so no prefix of such a file consists of comments,
and a file of comments opens as before. Only an empty file is refused: it is the most likely truncation, and it stores nothing.
