# A prune counted an unstable or lost copy as a remaining one

Found by an independent test (`prune_omits_last_usable_copy.py`, also with `--lost`).

**Symptom.** A deleted file had a saved version, and a pinned one that was unstable or lost. A prune released the saved one with a `last_copy_count` of 0.

**Cause.** The forecast took any copy that stays for a usable one. `FindRestorableSnapshot`, which selects the snapshot to keep for a missing file,
accepted lost and unstable copies, and the stable snapshot of an unstable file could have a lost one.

**Fix.** `TreeReader.classifyCopy` applies `copystate.Classify`. Only a saved copy remains of a deleted file. For a missing or unstable file, a prune
keeps the last snapshot with a saved copy and the last with a readable one (federation version 5). The hint of `not found` names no snapshot with a lost copy.

**Cost.** A prune also scans the tree if the last snapshot has unstable files. It reads stripes only while enough sites are impaired to lose one. Not measured.

**Tests.** `TestOnlyASavedCopyRemainsOfADeletedFile`, `TestPruneKeepsTheLastSavedCopyBeforeAnUnusableOne`.
