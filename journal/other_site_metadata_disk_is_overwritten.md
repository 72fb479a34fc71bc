# A metadata disk of another site of the same federation is overwritten

**Found by** an independent test of recent fixes (a model).

**How it showed.** A site started once with another site's disk at its second metadata path, and rebuilt its mirror on it. With that disk
back, the other site's core could exit and ask for `core reset`.

**Cause.** The fix of `foreign_metadata_disk_overwrites_site` compares only federations. One disk does not reveal its site: credentials are
sealed, and the mirror's label names none.

**Open.** A fix needs a new record of the site on each metadata disk. It was not attempted.

**Test.** `test/reproductions/other/other_site_metadata_disk_is_overwritten.py`, an expected failure.
