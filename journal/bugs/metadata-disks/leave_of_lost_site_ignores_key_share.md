# `site leave` of a lost site permits erasing a key share that is still needed

**Found by** an independent test of the core (a model).

**How it showed.** A site whose leave waited for a sixth holder was down for the grace period. `site leave` then said
that its disks could be erased.

**Cause.** The command looked for the site among the holders that prove a share, which a lost site never does. The log
retired a lost site at once, so that it could no longer return with its share.

**Fix.** The core names each key that still lists the site. From version 3, a lost site is only marked as leaving, and
is retired by the same checks as a draining one.

**Test.** `TestLeaveOfALostSiteWaitsForItsKeyShare` and `TestLostSiteThatLeavesCanReturnUntilItsLeaveIsComplete`.
