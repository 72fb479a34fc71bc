# One discarded metadata disk acts as its site's core

**Found by** a review of the manual's limits (a model).

**How it showed.** While a site's core was stopped, a core started from only a replaced metadata disk, and received
later metadata.

**Cause.** A core must start from one surviving disk, so its credentials are not sealed. Only `site
replace-authority` revokes them.

**Status: open; no fix keeps the other promises.** Two histories give the other sites the same messages from the same
bytes: a core stops, and then starts from one disk that was discarded, or from the only disk that it has left. The
runbook "Replace a metadata disk" promises that the second one rejoins.

| Fix | What it breaks |
|---|---|
| Seal the core's key across two disks, as a gateway's | A core with one surviving disk no longer starts |
| Let the gateway give the core its key at each start | A voter then depends on its gateway, which needs two disks |
| Replace and revoke the key when the core sees a new disk | Nothing, but it needs a new protocol, and misses a disk that is taken while the core is stopped, as here |

**Test.** `test/reproductions/access/discarded_disk_acts_as_core.py`, an expected failure.
