# Transport security

## Problem

Off loopback, nodes must authenticate each other and encrypt every link, and an operator must be able
to set up 1,000 of them with one command and replace one without issuing anything.

## Between nodes

| Option | Verdict |
| --- | --- |
| Mutual TLS with a certificate per node | Limits a stolen key to one identity, but every node is trusted with the log anyway. It needs an online authority for each new node, and an expiry date that stops the cluster. |
| Anonymous TLS, then a secret | Open to a relay unless the proof is bound to the channel. |
| **TLS 1.3 with an external pre-shared key and an ephemeral exchange** | Chosen. One secret, mutual authentication by the TLS handshake itself, and forward secrecy. |

The client side verifies peers against an empty trust store. Otherwise a server could ignore the
pre-shared key and offer any certificate; a test covers that, and the reverse.

The application handshake runs in every mode, with a MAC of both hellos. So plain text still
authenticates, and there is one code path. It costs one round trip per connection. The acceptor
answers even a hello that it refuses, so both logs name the cause. The hello's cluster id includes a
hash of the id hash key and the initial placement: a node with an empty disk and an edited file would
otherwise route keys to the wrong partitions.

## Rotation

With one secret, a rotation stopped every node at once. Now a node signs with the first line of the file
and accepts both lines, and the TLS key's identity is derived from its secret, so the acceptor knows
which key to use. Two passes would suffice if a node retried with its other secret, but that needs state
per peer and makes every failed connection ambiguous. Rereading the file without a restart, as for
tokens, would leave connections open that a leaked secret authenticated.

## Clients

The token file holds SHA-256 digests, so copying it to gateways spreads no credential, and the
comparison leaks nothing through timing. Tokens are 256 random bits, so a slow hash would add nothing.
Gateways poll the file every second. A signal would need a process id on each host, and `inotify` misses
a replaced symbolic link.

## Cost

The table is in [docs/security.md](../../docs/security.md#plain-text). TLS between nodes added 0.3 cores
on the gateways (about 7 µs per query) and 1.5 cores in all, 11%; p50 rose from 1.5 to 2.4 ms with the
gateways near saturation. Client TLS with tokens added under 0.1 cores on the gateways.

Two of the three runs with client TLS were much slower, with 12 storage cores instead of 8. Client TLS
does not touch storage nodes. That variant always ran at the same time after loading and just after a
restart, so background work is the likely cause, but it was not confirmed.
