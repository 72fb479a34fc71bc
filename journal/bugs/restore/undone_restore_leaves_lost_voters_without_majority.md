# The undo of a restore left lost voters without a majority

Found by an independent test (`undone_restore_leaves_lost_voters_without_majority.py`).

**Symptom.** A mistaken restore had marked three of five sites as lost. After the documented undo, no core served.

**Cause.** The returning cores cached the mistaken registry, and so refused each other. They abandoned it only with a majority.

**Fix.** `findRegistryOfOwnReplica` abandons a later registry that has lost sites once the core of every other site in it is empty or has left that history.
An empty core tells a lost site so by answering `ReturnSite` with `NotFound`.

**Rejected.** Refusing the registry of an empty core does not help a core that cached it before the reset. Refusing every later registry would let
lost sites recover beside a valid restore (`TestLostSitesDoNotRecoverTheirHistory`).

**Cost.** The reset cores must run, and have this release. Each returning core restarts once.

**Test.** `TestLostVotersReturnFromAMistakenRestore`.
