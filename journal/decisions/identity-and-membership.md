# Identity and membership

## Callers are verified at the call, not in the handshake

The first plan verified client certificates in the handshake. A refused client then sees only a TLS
alert, a connection opened just before its site was admitted never recovers, a lost site keeps its
open connections, and an expired certificate cannot reach the call that renews it. So the handshake
only proves possession of the key; an interceptor checks the issuer once and the site's state on every
call. An unknown site waits up to 2 s for a newer directory, which also lets the nodes of a pending
site wait for admission without a separate call. The price is that a stranger can send one message
before it is refused.

## Tokens are keys

A bearer secret would pass through the gateway and the log, where any site could reuse it. A token is
an Ed25519 key that signs the request, and the state machine stores the digest of the first request
that it accepts. Only that request is accepted again, so retries are safe. The joining site saves its
authority before it uses the token, or a crash would spend the token on a key that no longer exists.

For the same reason the gateway, not the client, runs the OpenID Connect device flow.

## Two kinds of lost

A lost site's nodes are refused, yet sites must come and go without an operator. A site that became
lost by the grace period asks to return by itself; one that was declared lost, or has left, needs its
administrator. A core that is stale asks other cores for the directory, because the leader may be at a
site that it has never heard of.

In `test/membership`, one run each: unreachable after 10.6 s, both silent voters replaced 20.1 s
later, and a lost site up again 0.7 s after its nodes started.

## A third copy of the keys

Two copies survive one disk, but a core whose metadata disks both come back empty had no key with which
to rejoin, and the site's authority was gone. One fragment disk now holds a third copy, and another
stands in for any that fails. Copying to all disks was rejected: every disk that leaves the site would
carry the authority and the key share. An agent's third copy is beside its configuration file.

## Mistakes found

| Symptom | Cause | Fix |
|---|---|---|
| A join with a used token left disks that refused the next join | Disks were labelled before the request was accepted | Label afterwards |
| With sites 10 minutes apart (`make skew`), a destroyed site stayed `up` and voters were not replaced | The detector took a state's age from the log's time, which a fast leader had moved ahead | It also measures the age on its own monotonic clock |
| By reading: a site that left used up one of the key's two tolerated losses until a resharing ran | It was dropped from the key only once it was lost | Reshare first, then retire it |
| By reading: after a restore from before a resharing, holders would erase the only valid shares | A share newer than the current epoch looked like an abandoned attempt | Holders record activations, and have a lost epoch adopted |
| A test wiped the second metadata disk as soon as the keys were copied, and the core exited | The test did not wait for the log's mirror | The test stops the site before the second loss |
