# One broken link between two other sites blocks an expulsion or a departure

**Found by** an independent test of the operator's tools (a model).

**How it showed.** With the link between the leaders of `access` and `durability` cut, an expelled site's user still
read after 60 s, and `site leave` exited 4.

**Causes and fixes.**

- Only the `durability` leader completed departures, from its own replicas of all groups. From version 3, any core
  whose replicas are all current also tries, every 5 s.
- The key's coordinator waited for the grace period for a holder that only it could not reach. After 15 s without
  that site's core, while the directory has the site up, it opens the attempt, which still waits for the holder to join.
- `site leave` kept polling a stale core. It now also asks a random voter.

**Alternative.** Moving the leadership would have covered the first two, but the balancer moves it back, and each move
restarts the repairs.

**Limit.** One cut link still delays the activation of a version, which needs every core to hear every other.

**Tests.** `TestSiteLeavesDespiteBrokenLinksOfTheLeaders`, and
`test/reproductions/hang/one_broken_link_blocks_expulsion.py`, also with `--leave`.
