# A project's protect saved each collection from another version

**Found by.** An independent test of suspected losses (a model).

**Symptom.** A project of two collections changed while the first was uploaded. `protect PROJECT:` exited 0, and no
version of the project had a copy of every file.

**Cause.** Each collection, each agent and each check of another owner's files began its own listing at the version that
was then current.

**Fix.** The client compares the project's item version before and after a pass over several collections. Versions only
grow and the listings are linearizable, so equal versions prove that all were of that one. Otherwise it repeats the
pass, and exits 5 after four. Passing a version to the agents was considered: released agents would ignore it, and it
fails where a second pass, which uploads only the difference, succeeds.

**Cost.** One round trip to the leader now follows the upload instead of running beside it.

**Test.** `TestProjectProtectSucceedsOnlyForOneWholeVersion`.
