# One cut link makes a site's unprotected files unreadable

**Found by** an independent test of S3 and the Go client (a model).

**Trigger.** ordinary fault. Cut the link between the origin's site and the `access` leader, and commit any entry
there.

**Expected.** the agent authorizes at another core, and `cat` succeeds.

**Got.** `cat`, at a third site or the origin's own, exits 4 after 60 s: "no response for 10s". Every site is `up`.
With the origin's core killed too, it succeeds.

**Runs.** 3 of 3; 1 control passed.

**Probable cause.** internal/server/core/catalog/forward.go:92 forwards to the leader without a deadline, and a
connection attempt takes 10 s. The reader cancels after the same 10 s (internal/fetch/engine.go:31), and
internal/network/coreclient/connection.go:150 records no failure for a cancelled call. So each retry starts at the
same core. Inferred; the control supports it.

**Same mistake elsewhere.** stores' authorization (a durable read took 39 s with three such links); `refreshListing`
and `locateRanges` also have 10 s.

**Status: open.** No fix has been tried yet. Suggested: refuse at once if the leader is silent, and penalize a core
whose call was cancelled late.

**Test.** `test/reproductions/hang/one_broken_link_blocks_origin_reads.py`, an expected failure.
