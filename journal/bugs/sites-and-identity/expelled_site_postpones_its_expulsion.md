# An expelled site postponed its expulsion

**Found by.** An independent test of the operator's tools (a model).

**How it showed.** The administrator of an expelled site ran `site set` about ten times a second. 60 s after the last
approval its users still read (P117). Loops of `user revoke-credentials` did the same.

**Cause.** Each such command raises the directory's version. The completion of a departure and the change of the voters
both required the version that their proposer had checked, and the expulsion also required the durability group to have it.

**Fix.** From federation version 3 the directory has a topology version, which pledges, rates, addresses, the credentials
of users and agents, and the revocations of an expelled site do not raise. The three conditions use it. It is found by
comparing directories, so a new field counts unless it is exempted. Every departure raises it, so the log still rejects
the second of two that were checked against one directory. Refusing the commands was rejected: other sites raise the
version too, and a site that is being expelled must still be able to revoke credentials.

**Cost.** One field, and two copies of the directory for each change of it. An activation, and a change of voters before
version 3, still need the exact version, because those entries must apply as they did.

**Test.** `TestOnlyATopologyChangeInvalidatesACheckedDeparture`, and the script `expelled_site_postpones_its_expulsion`.
