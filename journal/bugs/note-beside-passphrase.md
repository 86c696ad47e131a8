# A note beside a passphrase was a secret

Found by reading. In a secret file with a passphrase, an unmarked note was a second, guessable secret.

**Cause.** A line with spaces was refused only beside a line without any.

**Fix.** It is refused beside any other line. A note without a space cannot be told from a chosen secret, and stays open.

**Test.** `lines_that_may_be_comments_are_refused`. Expected failure: `test_note_without_a_space_is_not_a_secret`.

**Cost.** A file with two passphrases needs `literal:` before each. Their tokens stay valid.

**Why no parser can fix the rest.** In the released format, every line of at least 16 bytes without white space that has a letter or digit and does not start with `#` is a secret.
The test's file is therefore, byte for byte, the second step of a rotation away from the secret `rotated-in-January`, whose tokens must stay valid. A parser sees only those bytes,
so it accepts the token in both cases or in neither. A rule against hyphenated words would also refuse random passphrases, and would still accept `RotatedInJanuary27`.
Requiring `literal:` on every line of a two-line file is exact, but stops each node that is upgraded during a rotation.
A node of b38aafd confirmed this: with exactly the test's file, it accepted a token that had been issued from `rotated-in-January` alone.
