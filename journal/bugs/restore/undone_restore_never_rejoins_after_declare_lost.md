# A mistaken restore cannot be undone once it counts the other sites as lost

**Found by** an independent test of the operator's tools (a model).

**Symptom.** A partitioned site restored, and declared the others lost. After `core reset` it never returned.

**Cause.** The core kept that history's cached directory, so it called none of the sites from which it had to catch up,
and only catching up replaced the directory.

**Fix.** An empty core of a restored history asks the lost sites once every other site of that history answers that it
is empty or has left it. It takes their directory if two of them have a majority. That call also readmits its site.

**The same cause** hid `histories_differ`, so that `core recover` revived the earlier history. A restored core now
asks lost sites for their directory every 5 s. A core also warns, and refuses `core recover`, if a directory of a later
history than its replica's counts it as lost.

**Tests.** `TestSiteReturnsFromAMistakenRestore`,
`test/reproductions/hang/undone_restore_never_rejoins_after_declare_lost.py`, and
`test/reproductions/wrong/lost_sites_hide_other_history.py`.

**Regression test.** `TestLostSitesDoNotRecoverTheirHistory` in `test/regressions`.
