# An idle administrator's profile cannot record its core's new address

**Found by** an independent test of the operator's tools (a model).

**How it showed.** Every core but that of the newest site moved. `site set --core-address` exited 4 with "connection
refused", although the runbook says that one core which has kept its address is enough.

**Cause.** The profile had not been used since that site joined, so its cached directory had only the old addresses.

**Fix.** The command also connects to the address that it is to record, and uses it once the certificate of its site's
core answers there. The first attempt connected only once, and failed for a core that was still starting.

Other profiles that know no current address still need `FEDSTORE_CORE_ADDRESSES` once: nothing can tell them one.

**Tests.** `TestAddressIsRecordedByAProfileThatKnowsOnlyMovedCores`, and
`test/reproductions/other/stale_profile_cannot_record_core_address.py`.

**Regression test.** `TestStaleProfileRecordsACoreAddress` in `test/regressions`.
