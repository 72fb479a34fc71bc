# Another federation's metadata disk overwrote a site's keys and replica

**Found by** a developer (a model), who tested a lead from a reading of the code.

**How it showed.** A site started once with a newer federation's disk at its second metadata path. Its nodes took that
federation's identity and copied its keys and replica over their own, so the site stayed unusable after its own disk had
returned. At the first path, the core exited with "needs two of the node's disks", and the agent's state was overwritten.

**Cause.** Only spare directories were checked for their federation. Between state directories, the newer file won.

**Fix.** Every operation on a node's state fails while its state directories name two federations, so a node does not
start, and names both directories. Leaving out the foreign disk instead would need a majority, which a node without
spares lacks. A core that is already running needed [another fix](running_core_erases_foreign_replica.md).

**Test.** `TestStateDirectoriesOfTwoFederationsAreLeftUnchanged`.
