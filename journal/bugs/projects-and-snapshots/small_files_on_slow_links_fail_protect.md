# Retransmitted proposals saturate the leader's slow link

**Found by** an independent test of size and load (a model).

**Symptom.** When 14 sites on links of 20 to 50 Mbit/s each protected 8,000 small files, protects exited with code 4.
One site had sent 259 to 373 MB, and the others 17 MB.

**Cause.** A proposer sent all pending commands again after 2 s without an outcome, and the leader replicated every
duplicate to every site. In the simulation, 10 commands became 49 log entries.

**Fix.** The leader drops the retransmission of a command that it has accepted in order and not yet applied, and
appends that of an applied command without its body. The timeout of the proposer grows by the time that its commands
take at 2 Mbit/s. The timer stays, because a leader can drop a command without a reported loss.

**Failed attempt.** Dropping only the unapplied duplicates left 12 entries for 10 commands, since retransmissions
cross with outcomes.

**Cost.** After a loss that nobody reports, a full window of 4 MiB is sent again after 19 s instead of 2 s. A broken
stream or a new term still triggers that at once.

**Tests.** `TestLeaderOnASlowLinkAppendsEachCommandOnce`, `TestProposerOnASlowLinkSendsEachCommandOnce`,
`test/reproductions/hang/small_files_on_slow_links_fail_protect.py`.
