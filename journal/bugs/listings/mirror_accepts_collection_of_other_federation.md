# A mirror accepted a collection of another federation

Found by an independent test, `mirror_accepts_collection_of_other_federation.py`. The refresh deleted every file and exited 0.

**Cause.** The state named a collection only by its name.

**Fix.** `.fedstore-mirror/source` has the IDs of the federation and the collection. It is a file of its own, since released
clients compare the log's header whole.

**Cost.** A mirror of an earlier release is bound at its first refresh. A collection that a restore has lost needs a new
directory.

**Test.** `TestMirrorRefusesAnotherSourceWithItsName`.
