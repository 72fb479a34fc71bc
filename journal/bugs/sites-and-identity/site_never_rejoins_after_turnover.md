# A site does not rejoin by itself if every site that it knows has gone

**Found by** an independent test of the core (a model).

**How it showed.** One of five sites stopped. Five sites joined, and the other four left. The first started with intact
disks, and stayed lost; `site resume` and its users' reads exited with code 4. No data was lost.

**Cause.** A site trusts only the authorities in its cached directory, and takes a newer directory only from one of them.

**Fix.** While any site is absent, each core collects from every other its signed list of the sites' authorities, and stores the last
of each, also after that site has left. Once no site that was admitted before the absent one is present, the cores offer it their
directory with those lists. It takes the directory only while its replica is stale, and if lists that are newer than its own directory,
and of its history, lead from a core that it trusts to the caller. Such a core could already give it any directory.

| Option that was not built | Why not |
|---|---|
| Accept a directory that comes with the history secret, as `ReportVoterSet` does for a sole voter | Every departed or expelled site has that secret, and so has one discarded metadata disk. Each could then give any site that is cut off a forged directory, and act as its peers |
| Refuse the last `site leave` | It stops a departure for as long as another site is absent, and does nothing for destroyed sites. The only way past it, `site declare-lost`, leads to the same state |
| Have each admission signed by its approvers | It changes the log's commands, and an approver need not be one of the sites that the absent one knows |

**Cost.** One more state file for each core. During an absence, one call between each two cores for each change of the sites, and one
connection attempt from each core every 2 s to an absent site without a present predecessor.

**Still open.** Sites that left under an earlier release, or before a restore, have left no list that counts, and nothing else tells
their successors from impostors. No offer is made if a present predecessor is one that the absent site knows as lost. The runbook's
step, a copy of `admitted-sites/`, remains for these cases.

**Tests.** `TestOnlyAChainFromATrustedCoreEndorsesACore`, `TestAbsentSiteGetsTheDirectoryFromASiteThatItDoesNotKnow`,
`test/reproductions/hang/site_never_rejoins_after_turnover.py`. `TestLimitSiteRejoinsOnlySuccessorsThatItCanAuthenticate`
tests this limit of the [trust model](../../../docs/promises.md#unknown-successors).
