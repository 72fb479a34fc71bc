# During an upgrade, a restore says that running nodes do not answer

**Found by** an independent test of the operator's tools (a model).

**How it showed.** One of five sites was upgraded. The restore of a current backup asked to start stores that ran, so that
only `--allow-data-loss` helped. It also named a site with a running core of 35c7da3 as silent.

**Cause.** Every error counted as silence. Earlier stores cannot list their stripes, and 35c7da3 gives no core its report.

**Fix.** The refusal asks for the upgrade of such a store; [waiving it](restore_during_upgrade_misses_deleted_stripes.md)
was unsafe. A core of 35c7da3 is asked for its status. Its gateway knows nothing that a restore needs, so it
still cannot answer for a stopped core.

**Tests.** `TestRefusalAsksToUpgradeARunningStoreOfAnEarlierRelease`, and
`test/reproductions/other/restore_takes_earlier_release_for_silent.py`, also with `--version-1`.
