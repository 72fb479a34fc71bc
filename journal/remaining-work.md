# Remaining work

What the authors of version 4 know to be unbuilt or unmeasured. Missed targets stand with their figures in
[the manual](../docs/performance.md), and wrong behaviour in [the open cases](open-cases-of-version-4.md).

| Area | Not built | Not measured |
|---|---|---|
| Protect | Staged pins, and one loop for snapshots and projects: a foreground `protect PROJECT:` is still coordinated by its client. Cheaper capsules. A manager's `protect PROJECT:` | Two million files against 6960906 |
| Transport | Admission of fetches at a site. A session that survives its control connection | 6960906 at 1 Gbit/s with 1% loss or 150 ms. The peers on an idle machine. The 504 protects of the full-size run, with admission |
| Fetch | A gain for 100,000 small files on ext4. Fewer checks of capsules in a member's restore. Reuse of blocks in a mirror whose origin is offline | Power loss with symbolic links on Btrfs |
| Stores | The 50th site's join in 30 s. A test on real nodes that moves groups between two stores | Hard disks. 3 TB on enforced links |
| Index | A bound on the disk reads of all clients' lookups together. A learner that leaves a silent source in under 2 s | 900 million entries. A limited memory since lookups overlap across batches |
| Archives | Totals that survive a restart | The commands on an idle machine |
| Sharing | A DOI for each tag, and landing pages without a sign-in. Validation of DataCite XML in CI. Short pages for a guest's tag of mostly links | The console beside a core of 6960906 |
| Whole-system model | The inputs that [its entry](decisions/whole-system-model.md#general-oracles-and-a-third-draw) lists, above all collections that follow a backup and restores by only some sites. Most forms of the console | |
| Code | One mechanism for hung calls. The unary item calls | |
