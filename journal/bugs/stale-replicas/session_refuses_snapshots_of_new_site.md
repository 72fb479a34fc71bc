# A session refuses the Raft snapshots of a new site for ever

**Found by** a review of multipath sessions, and reproduced in a package test with real connections.

**Trigger.** A core opens its session for snapshots before the receiver's directory knows its site, as when the
receiver returns with old state while the sender's connection keeps retrying.

**Cause.** A session has the identity of its first handshake, and the server closed each gRPC stream of an unidentified one.
gRPC opened the next stream within a second, so the session was never idle, and the receiver got no snapshot of
`durability` or the index from that core.

**Fix.** The refusal ends the session, so the next attempt makes a new handshake.

**Test.** `TestCallsInASessionStartToWorkOnceTheServerKnowsTheSite`.
