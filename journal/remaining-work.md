# Remaining work

What the authors of version 4 know to be unbuilt or unmeasured. Missed targets stand with their figures in
[the manual](../docs/performance.md), and wrong behaviour in [the open cases](open-cases-of-version-4.md).

| Area | Not built | Not measured |
|---|---|---|
| Protect | Staged pins, so a project's protect is still coordinated by its client. The mark for a file that changes without a lease. Connections to the stores during `OpenStage`. Fewer round trips for `grant` and `project add`. A release that does not rewrite each copy. Incremental backups for `compact` and `archive` | Ten million files through the main job. A member's restore after churn. Power loss since the concurrent checks |
| Transport | A session that survives one failed connection. Sharing an overflow among a receiver's sessions, for queues of 10 ms. An early session for `fetch` | All sites at once against plain TCP. `cat` and Raft under 50 jobs. The peers, repair and snapshots with packet loss |
| Fetch | Less `syncfs` stalling for 100,000 small files. Row-aligned reads of compressed blobs. Reuse of blocks in a mirror whose origin is offline | Several sources on packet-level links |
| Stores | Joins of 50 sites. Retention of the audit log. Yielding to a job from its reservation on. Balance between the stores of one site | Rebalancing under the fault campaign and power loss. Hard disks. 3 TB. 900 million index entries |
| Archives | A warm cache for the first `du`. Overlapping pages in `archive`. Archives and quotas in the fault campaign | Each command at ten thousand and a million files |
| Sharing | A manager's schedules and `protect PROJECT:`; a revocation that stops a manager's running protect. A DOI for each tag, and landing pages without a sign-in. Validation of DataCite XML in CI | Guests' pages at a million files |
| Console | Forms for `project remove`, `project update` and `group delete` | Beside a core of 6960906 |
| Whole-system model | `--confirm-withheld`, `--with-snapshots`, the handover within a site, and the console's forms. Enumerated orders of opposite commands | |
| Code | The names `SiteRegistry`, `survivorReport` and `VersionChanged`. One mechanism for hung calls. The unary item calls. A full recording of log-v4, which has 1% of its probes | The remaining reproduction scripts on version 4 |
