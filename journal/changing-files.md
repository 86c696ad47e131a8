# Files that change

Nodes reread their secret and TLS files only on SIGHUP, and clients never. Kubernetes replaces a mounted Secret without a signal,
so a rotation needed a command in every pod, and its last step cut off every running engine. No option below was timed: none of
this is on the data path, and the rejected ones were not built.

## Noticing a change

| Option | Verdict |
|---|---|
| inotify | Misses a swap of a parent's symbolic link unless each component of the path is watched, and changes on network file systems |
| Read the file for each connection | Blocks a client's I/O thread, and cannot close the connections of a removed secret |
| Poll inode, size and times | Misses a second write of the same size within one clock tick |
| **Poll a hash of the contents** | The files are small, and the way they were replaced does not matter |

A truncated secret file can be valid, and would close connections for good. Contents therefore count only after two polls, 250 ms
apart, have seen them. Each value has its own thread: a hung mount stops only that file, a forked child restarts the thread on
first use, and there is no registry whose lock a child could inherit.

Removing a secret used to close all connections, including those of clients that had already switched. A connection now records
which secrets its client proved, and ends when none is left. A client replaces its connections when its token changes.

## Comments

Any line of 16 bytes was a secret, so a comment was a guessable one. Ignoring `#` lines fixes one syntax. Accepting only base64 would
fix all, but refuses every passphrase of 0.1.0. The parser refuses the lines that look like comments instead, and `literal:` keeps
any old secret and its tokens. One case cannot be decided: an unmarked note beside a passphrase looks like a second passphrase.

## Incomplete files

[End markers](file-formats.md) have replaced this design.

Two polls were not enough. A writer that stalls or fails leaves its part for as long as it likes: an empty configuration file dropped all maximum ages,
and the first 16 bytes of a secret were a secret. No content proves that a file is complete, because the end of any valid file can be missing.

| Option | Verdict |
|---|---|
| Wait longer | A failed writer never finishes |
| A read lease, which fails while a writer has the file open | Sees no failed writer, needs the file's owner, and sends signals |
| An end marker, or `none` in place of a removed limit | Exact, but breaks every removal and every secret without a line end, also from Kubernetes |
| **Trust a file that replaced the previous one; check a write in place against the previous value** | Renames and Kubernetes work as before |

A write in place is refused if it removes a limit, raises the default maximum age, shortens a certificate chain, or ends in a number or a new secret
without a line end. A token has no valid part. A secret file or an authority file that ends after a whole entry is accepted, because it is also how an
entry is revoked. The first read at start has nothing to compare with. A file that is deleted and partly written again between two polls can pass as replaced.
