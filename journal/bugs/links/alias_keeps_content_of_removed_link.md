# An alias keeps the content of a removed link

**Found by** an independent test of the clients (a model).

**How it showed.** `latest.csv` led through `patients.csv` to an annex object. After `project remove` of `patients.csv`,
members still read the object.

**Cause.** The record of `latest.csv` was the set of its targets, so it kept the object although its chain was broken.

**Fix.** A record is the chain in order, and ends before its first removed element.

**Tests.** `TestSnapshots/unlinked-chain`, and `test/reproductions/access/alias_keeps_content_of_removed_link.py`.
