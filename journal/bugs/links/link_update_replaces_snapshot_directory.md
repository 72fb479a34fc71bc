# A link turned a directory of a snapshot into a mirror

**Found by.** An independent test of sharing (a model).

**Symptom.** A mirrored directory had a link to one that was pinned from a snapshot. `project update --links content`
shared the latter's new and edited files.

**Cause.** The target was compared with the index whatever its rule, found incomplete, and added again as mirrored.

**Fix.** Paths under a FIXED rule are not compared with the index. Two further ways to the same leak were closed: a link
to an ancestor, whose addition overrode the rules beneath it and now renews them; and a link to a new file inside the
pinned directory, which is now refused.

**Test.** `TestSnapshots/linked-release`.
