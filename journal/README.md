# Journal

Why fedstore is built as it is, with the attempts that failed. An entry describes the code of its time;
[the manual](../README.md) describes the present.

## Bugs

Each file has the trigger, the cause and the fix of one bug, and is named after its symptom. The Python scripts that
entries name were in `test/reproductions`, and are at commit 581b360 or f5334cdc. Each had passed on version 4, and its entry
names a Go test. The scripts of open bugs are in `test/knownissues`, and leave it with their fixes.

| Area | Subject |
|---|---|
| [archive](bugs/archive) | Archived files and their holds |
| [audit](bugs/audit) | Reads and changes that the audit log omitted or exposed |
| [catalog](bugs/catalog) | Descriptions, citations and search |
| [command-order](bugs/command-order) | Delayed or repeated commands that overrode later ones |
| [copy-lifetime](bugs/copy-lifetime) | Pins, holds, releases, prunes and compaction |
| [fetch](bugs/fetch) | Output directories, filters and resumption |
| [jobs](bugs/jobs) | Detached and scheduled protects |
| [links](bugs/links) | Symbolic links in projects, snapshots and regions |
| [listings](bugs/listings) | Listings that ended early, and mirrors that deleted files |
| [metadata-disks](bugs/metadata-disks) | Mirrored logs, key shares and secrets on disks |
| [monitoring](bugs/monitoring) | `status`, `/healthz` and certificates |
| [overload](bugs/overload) | Timeouts and wasted bytes while all owners work at once |
| [projects-and-snapshots](bugs/projects-and-snapshots) | What a protect saves and checks |
| [regions](bugs/regions) | Region rules and narrowing |
| [restore](bugs/restore) | Metadata backups, `core restore` and suspension |
| [s3-and-console](bugs/s3-and-console) | Object versions, listings and pages |
| [scanning](bugs/scanning) | Mounts, exclusions, credentials in files, and changing files |
| [sites-and-identity](bugs/sites-and-identity) | Joins, leaves, credentials, instances and proxies |
| [stale-replicas](bugs/stale-replicas) | Lagging replicas, old images and partial partitions |
| [stores-and-repair](bugs/stores-and-repair) | Disks, fragments, room and repair |
| [upgrades](bugs/upgrades) | Mixed releases |

[leads](leads) has the suspected bugs of each area, and what became of them.
[Cases without a fix](open-cases-of-version-4.md) and [remaining work](remaining-work.md) have one list each.

## Decisions

- [Twelve pairs of statements contradicted each other](decisions/contradictions-of-the-manual.md)
- [A console that acts](decisions/console-that-acts.md)
- [A listing's end proves an absence only after a whole scan](decisions/pending-scans.md)
- [A mirror owns what it wrote](decisions/fetch-mirror.md)
- [Renames in the update of a schedule](decisions/renames-in-scheduled-updates.md)
- [A model test of the whole system](decisions/whole-system-model.md)
- [A prune keeps the versions that projects pin](decisions/prune-keeps-pinned-versions.md)
- [A relay between cores](decisions/core-relay.md)
- [A restore consults the surviving nodes](decisions/restore-witnesses.md)
- [A restore selects whole groups](decisions/restore-selection.md)
- [A restore suspends access until it is confirmed](decisions/suspension.md)
- [A salt in the label of a blob](decisions/label-salt.md)
- [A second reader of changed tests](decisions/changed-tests.md)
- [Admission of fetches at a site](decisions/download-admission.md)
- [Admission of uploads at a site](decisions/upload-admission.md)
- [An audit log that knows what it has lost](decisions/audit-losses.md)
- [An index that exceeds the memory](decisions/index-beyond-memory.md)
- [An unreleased restore deletes nothing of an earlier history](decisions/unreleased-restore.md)
- [Archived files](decisions/archive.md)
- [Background CPU time, and the round trips of a small job](decisions/background-cpu.md)
- [Backups that cost what has changed](decisions/incremental-backups.md)
- [Baseline](decisions/baseline.md)
- [Checking capsules in batches](decisions/capsule-batches.md)
- [Checking whole trees](decisions/tree-checks.md)
- [Commits, releases and compactions of many small files](decisions/bulk-commands.md)
- [Compaction](decisions/compaction.md)
- [Compressing reads from the origin](decisions/origin-compression.md)
- [Confirming disks](decisions/disk-confirmation.md)
- [Consensus: decisions and failures](decisions/consensus.md)
- [Damaged and hung metadata disks](decisions/metadata-disks.md)
- [Decoding a lost group: gather or chain](decisions/repair-decoding.md)
- [Detached and scheduled protects](decisions/jobs.md)
- [Detours through a proxy and through port 443](decisions/campus-detours.md)
- [Directory totals](decisions/directory_totals.md)
- [Disk identity and health](decisions/disk-identity.md)
- [Does the consensus simulation catch broken rules?](decisions/consensus-mutations.md)
- [Every owner at once](decisions/many-owners.md)
- [Evidence of key shares, and more than one key](decisions/key-evidence.md)
- [Expelling a site, and protecting a site's secrets](decisions/expulsion-and-site-secrets.md)
- [Federation version and divergence detection](decisions/federation-version.md)
- [Federations of versions 1 and 2 stop to upgrade](decisions/stopped-upgrades.md)
- [Fetching many small files](decisions/many-small-fetches.md)
- [Fifty sites](decisions/many-sites.md)
- [Four optimizations, each measured alone](decisions/tuning-runtime.md)
- [Full disks, few descriptors and refused modes](decisions/output-directory-limits.md)
- [Grants, audits of a path, and what people type](decisions/grants-and-audit.md)
- [Groups, grants on collections and guests are all grants](decisions/groups-and-guests.md)
- [Identity and membership](decisions/identity-and-membership.md)
- [In which tree saving and regions resolve a link](decisions/links-in-saving.md)
- [Independent check of repair and membership](decisions/acceptance-repair.md)
- [Instance epochs](decisions/instance-epochs.md)
- [Keeping repair within the links' budgets](decisions/repair-budget.md)
- [Keys for ranges of small files](decisions/key-tables.md)
- [Keys: capsule cost, wrong partials and resharing](decisions/keys.md)
- [Large files at 10 Gbit/s](decisions/large-files-at-10-gbit.md)
- [Layouts of small stripes](decisions/small-layouts.md)
- [Limits for each kind of caller](decisions/caller-limits.md)
- [Link targets are metadata, with one resolver](decisions/link-targets.md)
- [Many connections under one pacing rate](decisions/multipath.md)
- [Many small objects through S3](decisions/small-objects.md)
- [Mirroring a project's directories](decisions/project-mirroring.md)
- [One S3 key sees one version](decisions/s3-one-version-per-key.md)
- [One backoff, one periodic loop, one bounded cache](decisions/plumbing.md)
- [One function decides whether a copy protects its file](decisions/copy-state.md)
- [One package for mirrored logs](decisions/mirrored-logs.md)
- [One record of peer health](decisions/peer-health.md)
- [Ordered reads: `cat`, `WriteRange` and S3 GET](decisions/ordered-reads.md)
- [Paced uploads at a busy site](decisions/paced-uploads.md)
- [Packages of the agent](decisions/agent-packages.md)
- [Parity inside each fragment file](decisions/fragment-trailer.md)
- [Placement](decisions/placement.md)
- [Provider accounts and user names](decisions/provider-accounts.md)
- [Reading blobs](decisions/blob-reads.md)
- [Reading the origin and fragments at once](decisions/all-sources.md)
- [Rebalancing](decisions/rebalancing.md)
- [Reconciliation by headers, disk errors and the scrub](decisions/reconciliation.md)
- [Reconciling by directory entries](decisions/known-files.md)
- [References to blobs](decisions/blob-references.md)
- [Regeneration by ranges](decisions/regeneration-by-ranges.md)
- [Region rules](decisions/region-rules.md)
- [Renames, and a ctime that changes alone](decisions/renames-and-ctime.md)
- [Repair at the links' rate](decisions/repair-bandwidth.md)
- [Repeated and late commands](decisions/command-order.md)
- [Repeating an interrupted `init` or `site join`](decisions/interrupted-setup.md)
- [Replication under load: CPU time, joins and thin links](decisions/consensus-load.md)
- [Restoring a backup without losing fragments](decisions/restore.md)
- [Review of design and layout](decisions/review.md)
- [Revoking credentials](decisions/credential-revocation.md)
- [Room to repair at legal sites](decisions/repair-room.md)
- [Round trips of a protect](decisions/protect-round-trips.md)
- [S3 and the console on the gateway](decisions/s3-and-console.md)
- [Scanning in bounded memory, with a disposable cache](decisions/agent-scan.md)
- [Scenarios for late commands and departures](decisions/campaign-scenarios.md)
- [Scheduling repairs](decisions/repair-scheduling.md)
- [Self-verifying blocks, and a relay that does not terminate TLS](decisions/block-proofs-and-relay.md)
- [Sessions of many small jobs](decisions/sessions-of-small-jobs.md)
- [Snapshots over loose copies](decisions/snapshots.md)
- [Splitting `durabilityservice`](decisions/durabilityservice_packages.md)
- [Splitting the state machine of `durability`](decisions/durability-packages.md)
- [Staged project items, and lookups that never wait for a shard](decisions/projects-and-lookups.md)
- [Tags, withdrawals and holds](decisions/tags-and-holds.md)
- [Testing a release against its predecessor's state and log](decisions/format-tests.md)
- [Tests limit the work of one log entry](decisions/work-limit-of-an-entry.md)
- [Tests of upgrades and divergence](decisions/upgrade-tests.md)
- [The CPU time of `protect`](decisions/protect-cpu.md)
- [The CPU time of lookups, and a restart at 50 million entries](decisions/index-cpu.md)
- [The CPU time of many small files](decisions/small-file-cpu.md)
- [The campaign without an operator](decisions/campaign-without-operator.md)
- [The code and the fragment files](decisions/erasure-code-and-fragments.md)
- [The core on full links](decisions/core-on-full-links.md)
- [The cost of small incompressible files](decisions/small-files.md)
- [The fetch pipeline](decisions/fetch-pipeline.md)
- [The load of the test suite](decisions/test-load.md)
- [The output directory](decisions/output-directory.md)
- [The packages of the catalog](decisions/catalog-packages.md)
- [The packages of the store](decisions/store-packages.md)
- [The promise check](decisions/promise-check.md)
- [The protect pipeline, and what it costs](decisions/protect-pipeline.md)
- [The round trips and the read-ahead of small reads](decisions/read-round-trips.md)
- [Three terabytes](decisions/three-terabytes.md)
- [Transport](decisions/transport.md)
- [Trying the guides as a new user](decisions/guide-trial.md)
- [Usage and quotas](decisions/quotas.md)
- [Violations found in identity and transport](decisions/violations-platform.md)
- [Violations found in the consensus layer](decisions/violations-consensus.md)
- [Violations found in the durable tier's control plane](decisions/violations-durability.md)
- [What a scan may trust](decisions/scan-trust.md)
- [What counts as reachable](decisions/reachability.md)
- [What separate machines showed](decisions/separate-machines.md)
- [Which tuning of the transport users can notice](decisions/tuning-transport.md)
- [Writing blobs](decisions/blob-writer.md)
- [Wrong clocks and several old disks](decisions/clocks-and-old-disks.md)
- [`fetch --source durable` reads the copies of files that are present](decisions/durable-fetch-check.md)
- [fsck compares the stores with the manifests](decisions/fsck.md)
