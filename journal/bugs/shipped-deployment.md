# The unit kept a removed secret, and the samples showed tenant names

Found by reading.

**Cause.** `LoadCredential` copies a file once. The chart and the sample configuration served the admin address to everybody.

**Fix.** A second unit keeps the copies current, in a directory that only root and the node's mount reach. The sample listens on loopback, and the chart
has a NetworkPolicy.

**Test.** `python/tests/test_deployment.py` runs the copy script against a node, and `scripts/check-release` renders the policy. Neither systemd nor Kubernetes has run them.

**Cost.** One more unit, and 0.2 s more until a changed secret applies. Prometheus needs `adminPeers`.
