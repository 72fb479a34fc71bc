# A cut link between two leaders stops the deletion of released copies

**Found by** an independent test of the core (a model).

**How it showed.** With only the link between the leaders of `access` and `durability` cut, a released copy was still
readable 80 s after its retention period. Every site was up.

**Cause.** The leader of `durability` deletes copies after a linearizable read of `access`, which needs that link. Its
other controllers, such as that of the holds, read `access` too.

**Fix.** A replica that has had no leader of `access` for 10 s announces that it should not lead, and hands its groups to
voters that have one. Removing that one read would have left the other controllers stalled. The rule is not symmetric, or
both leaders would move.

**Tests.** `TestLeaderWithoutALinkToTheAccessLeaderHandsOverItsGroup`, and
`test/reproductions/hang/leader_link_stops_deletion_of_released_copies.py`.
