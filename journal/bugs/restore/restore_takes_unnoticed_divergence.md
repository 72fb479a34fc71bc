# A restore takes the later side of an unnoticed divergence

**Found by** a review of the known limits (a model).

**How it showed.** By reading: a source that was ahead of FILE supplied its groups, although it differed from FILE at FILE's index.

**Cause.** Hashes were compared only between sources at equal indexes.

**Fix.** The restore asks each running core for its running hashes at the indexes of every other source. A difference counts as a
recorded mismatch. A core knows its last 65,536 hashes since its start, so an older source still cannot be compared.

**Test.** `TestLaterCoreThatDiffersAtTheIndexOfTheBackupSuppliesNoGroup`.
