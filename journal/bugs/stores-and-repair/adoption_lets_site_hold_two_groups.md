# An adoption lets a site hold two groups

**Found by** an independent test (a model).

**How it showed.** A store adopted a group while another store of its site, which was down, had it too. The site later got a
second group.

**Cause.** The adoption removed every retired group of the site from the manifest.

**Fix.** From version 5, it removes only those that would make the adopted placement illegal.

**Cost.** The site takes no other group of the stripe until that store has confirmed the deletion.

**Not changed.** A retired group with another index is still removed, since the site then has both already.

**Tests.** `TestAdoptionKeepsTheUnconfirmedDeletionOfAnotherStore`, `adoption_lets_site_hold_two_groups.py`.
