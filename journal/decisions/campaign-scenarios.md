# Scenarios for late commands and departures

**Problem.** cbb6760 passed the campaign, and then lost data to late commands and to departures. The campaign's
partitions end after 7 s, before a client fails over; its registers let an unacknowledged write take effect at any later
time; and only one site leaves.

**Choice.** Two scenarios beside the random run, whose seeds stay as they are. New sequences inside that run would have
shared its network, where each healing lifts every cut, and nine departures leave no room for its other faults. The
scenarios use only the command line, because this checkout's package `client` would hide a released client's retries.

**Failed attempt.** The first `opposite-commands` only stalled the links. On cbb6760 it found nothing in four rounds,
probably because a round took 87 to 146 s and keepalives close a stalled connection after 20 s. Killing two of the
stalled cores leaves their proposals in the link, and makes their clients fail over at once.

**Results**, with seed 1, one run each, at a load of 80 to 110 on 32 cores:

| Scenario | cbb6760 | 8986a49 |
|---|---|---|
| `opposite-commands` | Fails: two `revoke`, a `project remove` and an `unpublish` that had timed out undid their opposites | Passes |
| `departures` | Fails: all nine sites leave, and none of the five files is readable | Passes |

`opposite-commands` takes over 4 minutes and `departures` 2, so CI runs only the tests of their checker.
