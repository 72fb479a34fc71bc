# The target of an unreadable link that was never indexed leaves its region

**Found by** a review of the manual's limits (a model).

**How it showed.** A new link was in a restricted directory that the agent could not read. A `protect` of its target saved that
in the wider region.

**Cause.** The search for links ignored what it could not read.

**Fix.** While a restricted directory or link is unreadable, each unsaved file without that region fails with exit code 6, and
the error names the path. Saving those files in the narrower region was rejected, because a region never widens.

**Cost.** One unreadable directory in a region stops the wider uploads of its collection until it is readable or excluded.

**Not changed.** An unreadable regular file, and a file system that is not mounted, refuse nothing.

**Tests.** `TestUnreadableRestrictedPathRefusesWiderSaves`.
