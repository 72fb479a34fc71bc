# A restarted witness forgets the committed entries

**Found by** a review of the known limits (a model).

**How it showed.** By reading: after a restart of the whole site, no store or gateway stopped a voter on old disks.

**Cause.** Witnesses kept the last committed entries only in memory.

**Fix.** They write them to their state directories once a second while they change, and at a stop.

**Cost.** One small synced file a second at each store and gateway while `access` or `durability` changes. A crash forgets the last
second.

**Test.** `TestWitnessesStopASoleVoterOnOldDisks`.
