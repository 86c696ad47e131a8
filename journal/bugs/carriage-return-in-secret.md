# Two secrets with CR line ends were read as one

Found by an independent tester (a model). `kvfence token` printed a token that neither secret of the file had signed.

**Cause.** Only LF and CRLF end a line, and a line alone in its file may contain any white space.

**Fix.** A secret with a carriage return inside it is refused unless it has `literal:`. Splitting it instead would silently invalidate the tokens of a running cluster.

**Test.** `lines_that_only_a_carriage_return_separates_are_refused`.

**Cost.** Such a file needs an edit before the upgrade.
