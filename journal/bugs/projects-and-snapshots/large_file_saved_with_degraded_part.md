# A large file was saved although its first stripe had lost a site

**Found by.** An independent test of the core (a model).

**Symptom.** A site was destroyed between the two stripes of a file of 1.3 GiB. `protect` exited 0, and two further
losses destroyed the copy.

**Cause.** The parts of the same session counted as fully redundant. The commit of a snapshot checked none of the
stripes that its protect had written earlier.

**Fix.** From federation version 3 on, a root is refused if any part is degraded, and the writer sends those parts
again. Before it commits a snapshot, the core checks the copies that the stage would newly report as saved. If one is
degraded, the agent scans again and uploads it again. With 1,300 files of 1 MiB the first version of this reported 2,323
new files, so the core now tells the agent how many it will count twice. Extents of record format 1 that span stripes
are checked only at the commit of a snapshot.

**Cost.** A site or disk that fails during a protect makes it upload the affected stripes again.

**Test.** `TestRootIsRefusedIfAPartOfItsOwnSessionIsDegraded`, `TestStageWhoseUploadHasLostASiteIsSavedAgain`.
