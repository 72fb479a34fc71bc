# Wrong clocks and several old disks

## The problem

Three tests fail on 35c7da3:

| Test | Failure |
|---|---|
| `TestWrongClocks` | With the `durability` leader five years ahead, `unprotect` of a copy retained for a year exits 0 |
| `TestTwoRevertedVotersDoNotUndoWhatALearnerHolds` | A revoked reader's `fetch` exits 0, although a connected learner has applied the revocation |
| `TestFounderOnItsFirstDisksRejoins` | A partitioned founder on old disks creates a project |

## The time of the log

| Option | Outcome |
|---|---|
| Followers reject an append whose time is far from their own | A refused entry blocks the log, and a follower with a wrong clock leaves the majority. Not built |
| Bound each step of the log's time | An idle group must jump by weeks, and many small steps add up. Not built |
| Always stamp the median of the voters' clocks | A reading is late by its delay, and by seconds after a pause, so a copy could be dated before the command that saved it. Not built |
| Stamp the own clock within the skew, and otherwise the majority's | Chosen. It changes no command, so it works before the activation |

A silent voter keeps counting with its last reading. Otherwise, with two of five down, the one clock that
is behind would be "what a majority has reached". The skew is 11 minutes because the guide permits ten,
and a reading is always a little old.

Setting the time back needs a flag in the command. Taking every far earlier stamp as a correction would
let one slow clock of two drag the log back. The flag is set only if a majority agrees that the log is
ahead. A correction leaves future times in the state, each of which had to be examined:

| Stored time | Without care | Now |
|---|---|---|
| Expiry of a remembered request | Blocks the expiry queue for years | Dropped an hour after the correction |
| Start of a failure | Its grace period never ends | Counts as elapsed |
| Token, approval of a transfer | Valid for years | Refused |
| Deletion of a released copy | Late | Unchanged; the owner releases it again |

`TestWrongClocks` moves the log ahead with all five clocks, to save a second build. One separate run used
35c7da3: its leader's site was ahead until it had renewed, and the sites were then upgraded in turn. The
site replaced its future certificates, `log_time_ahead` was shown until the activation, and retention and
expiring grants then worked again.

## Certificates

A gateway cannot tell "my clock is five years ahead" from "I was off for five years": in both cases every
certificate has expired, and in the second it must renew. So it asks a core, on a connection that checks
the issuer and not the validity period. With the answer tied to the monotonic clock, the node can also
verify certificates by the voters' time. That was not planned, and is what lets a site that starts with a
wrong clock rejoin and report it.

The first version refused a sign-in only when it came to issue the certificate, after the token had been
redeemed, so the wrong clock did void something. The check now comes first.

The tests step clocks through a build overlay of package `time`, which adds an offset from a mapped file.

## Two reverted voters

The restart rule took the lowest sufficient answers of the voters. Its floors now also cover the highest
position that any site has committed. That is always a valid bound, so it cannot block a recovery that
one old disk permits.

"Reachable" is unknown just after a start. A wait counted from the start fails a core whose network comes
up late, so it counts from the moment at which the voters' answers suffice. With 4 s, five restarted voters
of seven missed the 3 s of `TestFiveOfSevenVotersRestartTogether`; 2 s still cover a peer's longest
reconnection delay. Half of the random schedules run with 50 ms, so that the wait cannot hide a fault of
the rule itself. So does the script of the stale acknowledgement, which must recover before a leader steps down.

Raft acknowledges any append below the commit index without comparing it, and installs any later snapshot.
The replica now compares terms first. The first test of this never produced its hardest case: reverted
voters can elect a leader for a term that already had one, and its entries then have the right terms.
That case is found by the leader's last index in read answers, or by the running hash. Checking only the
answers of unfinished reads missed it in some of 5,000 seeds, where the leader answered after the majority.

The random schedules fail on any reported conflict, and on a log time that one clock has moved. Seeds
10,000 to 14,999 of the random, voter-change and two-disk schedules pass.

## The founder

A core that knows other sites waits for them, but the cached directory had a copy on only one fragment disk.
The mirror's generation is on all of them, and reveals only a rollback across a restart; the first test
took its image from a stopped core, and so did not fork 35c7da3. Writing the directory to every spare through the same store would have put the core's key on each of them
too, so the record is a store of its own. The system disk has a copy because all data disks may be
reverted together. An image of the whole machine from before the first admission is identical to a
federation of one that restarts, so nothing on that machine can tell them apart.

## The wait for other sites cost availability

At first every restarted voter waited for silent sites. The campaign nearly always has one, so each
restart took 2 s longer, and overlapping faults then left no instant with a majority: 3 of 40 seeds (126,
129 and 135) failed their coverage or the 30 s of a grant, against 0 of 32 before the wait.

Skipping a site whose connection is refused would not help in a partition, and was not built. The wait
guards only against answerers with old disks, and a voter that has finished its own recovery has none. So
answers now say that, and during the wait only such answers count. A single restart is as fast as at
35c7da3 again, and `TestAcknowledgementOfAnEarlierBootDoesNotCount` no longer needs a shortened wait.
A restart of most voters together still waits.
