# Leaders change without end during a rolling upgrade

**Found by** an independent test (a model): `leaders_alternate_between_releases`. No release had it.

**How it showed.** With three near sites upgraded and two distant ones on 359f116d, an idle federation had 57 leader changes in 40 s.

**Cause.** An upgraded voter gave its fourth group to a distant voter. That one knew no limit, and returned the group at once.

**Fix.** The limit of three groups applies only once federation version 5 is active.

**Test.** `TestNoPoorlyConnectedVoterIsGivenAGroupBeforeVersion5`.

**Cost.** Until the activation, one well-connected site can lead every group, as in 359f116d.
