# Two changed weights cancelled in the guard's checksum

**Found by** an independent tester (a model), in f922521b, before any release. After one sign change in each of two weight tensors, two elements apart, the guard saw no change. Four blocks hit with logit errors of 0.04 to 0.17.

**Cause.** The guard took a CRC of the chunks' CRCs, with the same polynomial. That equals one CRC of the XOR of all chunks, each shifted by 8 more bytes, so equal changes at those distances cancel.

**Fix.** The guard compares the list of the chunks' CRCs.

**Cost.** One Python integer for each tensor, and for each further 16 MiB.

**Test.** `test_guard_detects_equal_changes_of_two_tensors`.
