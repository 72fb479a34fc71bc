# A mistaken restore cannot be undone once it counts the other sites as lost

**Found by** an independent test of the operator's tools (a model).

**Symptom.** A partitioned site restored, and declared the others lost. After `core reset` it never returned.

**Cause.** The core kept that history's cached directory, so it called none of the sites from which it had to catch up,
and only catching up replaced the directory.

**Fix.** An empty core of a restored history asks the lost sites once every other site of that history answers that it
is empty or has left it. It takes their directory if two of them have a majority. That call also readmits its site.

**Still open.** Two histories raise no `histories_differ` while one counts the other's sites as lost, since they
exchange no message. No fix was tried for lack of time.

**Tests.** `TestSiteReturnsFromAMistakenRestore`,
`test/reproductions/hang/undone_restore_never_rejoins_after_declare_lost.py`, and
`test/reproductions/wrong/lost_sites_hide_other_history.py`, an expected failure.
