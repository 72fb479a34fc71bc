# `site leave` exits 4 although the site has left

**Found by** `TestSiteLeavesDespiteBrokenLinksOfTheLeaders`, which failed once under `make skew`. It needs no skew.

**How it showed.** With one link cut between two other sites, the departure was recorded after about 20 s, but
`site leave` printed "is handing over its vote" until its timeout.

**Cause.** A gap of [an earlier fix](../stale-replicas/one_broken_link_blocks_expulsion.md). Once the site's core is refused, the command
asks the next site's. That core had no link to the leader of an index group, so its replica still listed the site as a
voter. Its status counted as current, which covers only `access` and `durability`, so no other core was asked.

**Fix.** From version 3, a departure is recorded only by a core that sees the site in no group's voters and has every
holder's proof of its key share, so no core repeats these two checks afterwards. They still do before version 3 and for
an expulsion, where a lost site can count as departed unchecked.

**Failed attempt.** Omitting only the check of the voters. The same core then waited for the proof of the holder
behind the cut link.

**Tests.** `TestOnlyACheckedDepartureOverridesLocalVotersAndProofs`, and
`test/reproductions/hang/finished_leave_is_reported_as_blocked.py`.
