# An unreadable chain of links lets its target leave the region

**Found by** an independent test (a model).

**How it showed.** A restricted link led through an unreadable directory. A protect saved the end of the chain outside the
region, and exited 0.

**Cause.** Only unreadable paths that overlap a rule or a known target refused uploads, and the links within the scanned path
were not considered.

**Fix.** A blocked chain, an unreadable directory beneath a target, and an unreadable renamed directory refuse wider uploads
too.

**Cost.** A protect of a part, or with failures, resolves its restricted links twice, and reads the metadata of the directories
that they reach. Not timed.

**Tests.** `TestUnreadablePathBehindRestrictedLinkRefusesWiderSaves`, `unreadable_link_chain_lets_target_leave_region.py`.
