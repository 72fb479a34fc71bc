# Usage and quotas

**Problem.** With seven pledges of 100 MiB, one user saved 210 MiB. Another site's protect then failed, and nothing said who had the space.

**Counters by collection.** Stripes know their collection, and not its owner. Each collection has one counter and a recorded owner, so a
transfer moves one number. The owner carries the `access` index at which it was read, and only a later one replaces it. Without that, a
late reservation would move a collection back to its former owner.

**Saving content again.** A reservation does not say what it will hold, but a lost copy must be saved even over a quota.

| Option | Result |
|---|---|
| A flag from the agent | Agents run under their users' control, and those of 6960906 do not set it |
| An allowance equal to the degraded bytes | It still refuses a user who is over a lowered quota, and admits new content during every outage |
| Admit every reservation, and check at the commit | Correct, but each refused protect first uploads up to 1 GiB per stripe |
| **Admit if the first or last path is known, and check at the commit** | New content is refused before its upload, and a changed agent gains nothing |

A stripe that mixes known and new content is refused at its commit. The protect would have failed for the new content anyway.

**The share** is the pledge times the fraction of all pledges that remains without the two largest. The exact room for repair depends on
regions, layouts and disks, and a quota that moved with each failed disk could not be explained to a user.

**Two limits per site.** One number would let a threshold of other sites lift a limit that a site has set itself, or let the site undo the
threshold's. The lower of both applies.
