# One discarded metadata disk acts as its site's core

**Found by** a review of the manual's limits (a model).

**How it showed.** While a site's core was stopped, a core started from only a replaced metadata disk, and received
later metadata.

**Cause.** A core must start from one surviving disk, so its credentials are not sealed. Only `site
replace-authority` revokes them.

**Status: open.** Replacing and revoking the core's key at each change of disks would close it. Cores have no revocation
of their own, and adding one was not tried.

**Test.** `test/reproductions/access/discarded_disk_acts_as_core.py`, an expected failure.
