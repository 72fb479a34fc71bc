# Keepalives close a connection that is busy on a slow link

**Found by** an independent test of size and load (a model).

**Symptom.** A reset core on a link of 4 Mbit/s never caught up. About every 20 s each sender logged "keepalive ping
failed to receive ACK within timeout".

**Cause.** gRPC closes a connection after 20 s without a frame from the peer. The sender's ping queues behind up to 16
MiB of its own data, and the receiver's only other frame is a window update per 4 MiB. This affected every gRPC call
with bulk data.

**Fix.** Beneath gRPC, each end writes a PING frame with the ACK flag if it has read something and then written
nothing for 4 s. HTTP/2 forbids a response, and gRPC ignores the frame, so earlier releases accept it and benefit as
senders. A cut link delivers nothing, and is still detected after 20 s.

**Alternatives.** A longer timeout delays every failover. Acknowledged snapshot chunks would not cover the other
streams.

**Tests.** `TestKeepaliveClosesACutLinkButNotASlowOne`,
`test/reproductions/hang/slow_link_snapshot_never_completes.py`.

On an overloaded machine the script then failed for [another reason](elections_waste_slow_link.md).
