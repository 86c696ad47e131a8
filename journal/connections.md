# Opening connections

## Congestion control

With BBR as the system's default, restore p50 between two addresses was 5.1 times that with CUBIC (91 and 18 ms). Reno had been selected
only within one host. Selecting it on every established connection still gave 1.4 to 1.5 times; selecting it before `listen` and `connect`
gave 1.0. These figures are from the provisional changes that located the fault.

Only BBR is replaced, because an operator who chose DCTCP did so for the switches. CUBIC comes first, as it recovers faster than Reno on a
long link, but an unprivileged process can usually select only Reno. BBR's tolerance of random loss on long links is lost; that cost was
not measured.

## Name resolution

Each attempt resolved its name inside a timeout of 1 or 2 s, and discarded a late answer. With the first of two name servers down, each
lookup takes 5 s, so nothing ever connected. A longer timeout would only move the limit. A cache with a lifetime needs a lifetime, which
`getaddrinfo` does not report, and fails again at each expiry. Instead every attempt starts or joins a lookup that outlives it, and uses
the previous addresses if that takes over 100 ms or fails. With a healthy name service, answers are as fresh as before.

## Excess and idle connections

A refusal at the connection limit needs a descriptor and, with TLS, a handshake, so refusals need a bound too. A semaphore is the wrong one:
64 idle sockets held the admin address's 32 permits, and `/healthz` took 10 s. Both now abort their oldest task for a new one.
