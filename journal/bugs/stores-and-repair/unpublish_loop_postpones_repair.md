# A repeated unpublish postpones the repair of a lost site

**Found by** an independent test of recorded histories (a model).

**How it showed.** With the link between two leaders cut, a site was declared lost. While a user ran `unpublish` every 2 s,
its groups were not rebuilt for 60 s.

**Cause.** Other cores copy the directory into `durability` after 5 s without a change. Since `unpublish` and `transfer`
change the directory, any user could restart that wait.

**Fix.** The wait restarts only once `durability` has the directory that began it.

**Tests.** `TestFrequentRegistryChangesDoNotExtendTheWaitForTheLeader`, and
`test/reproductions/hang/unpublish_loop_postpones_repair.py`.
