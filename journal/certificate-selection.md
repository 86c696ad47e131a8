# Selecting a certificate by the client's name

A reload guessed which name the clients verify, and had two known issues. A coordinator [accepted a certificate for any name](bugs/coordinator-certificate-name.md).
A node whose clients verify another name than its advertised host accepted a certificate for that host alone, and then refused the original one.

Both looked unfixable: at the reload, a renamed certificate and a wrong one are the same input. That holds only if the server must decide at the reload.

| Option | Verdict |
|---|---|
| Require a name in common with the current certificate | Built and undone: a wrong first certificate locks out the right one |
| Learn the names from connections, and refuse at the reload | Built and undone: an IP address is not in SNI, and the socket's address is wrong behind address translation |
| Check the name only if `tls_server_name` is set | Nodes without it would accept certificates that all peers reject |
| **Keep earlier certificates, and select one in each handshake** | No guess remains. A client that verifies an IP address sends it as an ALPN protocol, which no server selects. |

A client gets the newest of the last 16 certificates that is valid for its name, or else the current one. A reload still refuses a certificate without the node's own name,
because that raises the alert, but only if the certificate of the start had the name. So a reload never refuses the names that the process started with.

**Costs.** Selection parses one certificate in a handshake, or up to 16 for an unknown name; this was not timed. An earlier key stays in memory and in use.
The fallback logs one error and raises no alert, and it ends when the earlier certificate expires or the process restarts.

**Tests.** `each_client_gets_the_newest_certificate_with_the_name_that_it_verifies`, `coordinator_keeps_its_certificate_for_an_address_that_the_new_one_lacks`
and `original_certificate_is_accepted_after_one_for_the_advertised_address_only`.
