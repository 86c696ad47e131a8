# A note beside a passphrase was a secret

Found by reading. In a secret file with a passphrase, an unmarked note was a second, guessable secret.

**Cause.** A line with spaces was refused only beside a line without any.

**Fix.** It is refused beside any other line. A note without a space cannot be told from a chosen secret, and stays open.

**Test.** `lines_that_may_be_comments_are_refused`. Expected failure: `test_note_without_a_space_is_not_a_secret`.

**Cost.** A file with two passphrases needs `literal:` before each. Their tokens stay valid.
