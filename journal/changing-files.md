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
