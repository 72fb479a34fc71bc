# Limits for each kind of caller

## Problem

At 35c7da3 a node accepted connections until it had no descriptors, and a core then failed to open a
table and exited. gRPC read and decoded 64 MiB from anyone before the caller was checked. A gateway
reserved 128 MiB of 4 GiB for each download, so 32 slow ones blocked the rest.

`TestOneCallerDoesNotStopTheOthers` fails on 35c7da3 in three of its cases: the 33rd download gets 503
after 30 s, 100,000 paths are decoded and examined, and a 1,025th call is accepted. Its case of idle
connections was not run there.

## Connections

| Option | Result |
|---|---|
| `netutil.LimitListener` | Not built. Idle callers would fill it and lock the cores out. It does guard the metrics port |
| A fixed quota for each kind | Not built. A gateway has mostly web clients and a core mostly agents, so any split wastes most of the descriptors |
| Evict from the heaviest owner of the heaviest kind | Chosen. It needs no quota, and the cores' reserve follows from it |

One level is not enough: a flood from many hosts, each with one connection, would evict agents that
have two. The table wraps `*net.TCPConn` by embedding, and the relay unwraps it, because `splice`
recognizes only that concrete type.

## Requests

gRPC's limits belong to a server, so a node runs three and routes each connection after its handshake.
Waiting there for an unknown site would delay every join, so such a connection gets the smallest limits
and an age of 20 s, after which it reconnects.

A size limit alone does not bound memory: an empty `ProjectPath` is two bytes on the wire and about a
hundred decoded. The codec counts elements first, only in requests above 1 MiB.

Open: the limits multiply. A valid user who sends 1,024 requests of 16 MiB at once can still make a core
buffer 16 GiB. Bounding bytes needs the size before the read, which gRPC does not expose.

## Downloads

A fixed smaller reservation would slow every download on long links. The read-ahead now reserves each
part when it starts, and continues with 2 MiB if the shared memory is in use. With 40 stalled downloads
of 130 MiB open, the whole case, with a 41st download to its end, takes 2.2 s.
