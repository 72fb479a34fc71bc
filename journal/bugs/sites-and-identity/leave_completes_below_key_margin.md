# `site leave` completes below threshold + 2 holders, so two site losses destroy every copy

**Found by** an independent test of the core (a model).

**How it showed.** With a threshold of 5, two of seven holders waited to leave. One replacement joined, both departures
completed with six holders, and two site losses destroyed the key.

**Cause.** A resharing that added any holder skipped the margin, and always left out the leaving sites. The erasure of
old shares and the completion of a leave then needed only a margin of 0, and `Apply` checked nothing.

**Fix.** Each irreversible step now needs threshold + 2 holders: erasing a share, completing a leave, and completing an
expulsion. From version 3, `Apply` checks the holders, the open attempt, the voters and the directory version that the
proposer saw. Leaving sites stay holders while the others are too few to deal or to keep that margin; under earlier
versions the coordinator starts no such resharing. Only refusing the resharing was rejected: after two losses, the
remaining sites could never deal again without the leaving ones. An activation has no new check, since it destroys
nothing while the earlier shares stay.

**Cost.** While fewer than threshold + 2 other holders work, an expulsion waits and superseded shares stay on disk.

**Test.** `TestLeavingSitesStayHoldersWhileTheKeyNeedsThem`, `TestHolderLeavesOnlyAfterAResharing`,
`TestExpulsionKeepsTheMarginOfTheKey` and `TestErasureNeedsEveryRemainingHolderAndAMarginOfTwo`.
