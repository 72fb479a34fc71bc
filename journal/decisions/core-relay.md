# A relay between cores

**Problem.** Twelve recorded bugs were one cut link between two cores, and each got its own workaround in its caller. Two
stayed open: [a learner got no vote](../bugs/stale-replicas/cut_link_keeps_four_voters.md), and [an activation waited](../bugs/stale-replicas/one_broken_link_blocks_activation.md).

**Options.** Only the last was built.

| Option | Assessment |
|---|---|
| Move each leadership to a voter that reaches everyone | Needs a rule in ten groups and in the balancer, and helps no call outside Raft |
| Forward Raft messages | The relay would see and could forge them, and other calls would still fail |
| Fall back to a relay inside each dial | A silent cut ends a gRPC connection only after 20 s of keepalives, and every dial to a dead core would try relays |
| A loop selects one route for each peer from Raft's heartbeats, and the dialer follows it | No cost while peers answer. A change closes the old connections, so it takes 3 s of silence plus one check of 3 s |

**Details that mattered.**

- The relay is checked before the direct path. In the other order, a core that starts between the two checks looks like a cut link, and
  its connections are closed twice.
- A relayed answer does not count for the site's state. Otherwise a site that only one other reaches would stay up, and the key coordinator
  would take its unreachable gateway for a dead one beside a live core. So `PeerStatus.LastAnswered` stops at the last direct answer.
  I first applied that to the choice of voters too, which left the very bug open; its new test showed it.
- Heartbeats prove only the oldest tunnel. A relay that had left the federation but still ran kept Raft's connection alive, so the
  route stayed. Each pass now opens a connection through the current relay. That alone did not suffice, so the relay must also be a peer.
- The inner TLS connection runs inside the outer one. That encrypts metadata twice during a cut, but needs no handover of a buffered socket.

**Tests of cut links.** The relay hides the cuts on which earlier tests relied. The simulator recognizes a tunnel by the protocol name in
its ClientHello, and those tests now cut the relays too (`CutsRelays`).
