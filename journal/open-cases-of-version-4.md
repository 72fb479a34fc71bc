# Open cases of the mechanisms of version 4

Independent testers (models) reported these.

| Case | Why it stays |
|---|---|
| A restore does not notice project items that a later shard pruned under federation version 3 | That version records no pruning. It needs `--allow-data-loss`, or no witness of the later entries |
| After a restore, the new owner of a transferred collection can list names that its former owner had excluded since the backup | By reading. [Four rules](decisions/suspension.md#limits) were considered, and each leaks or loses data |
| An addition of over 256 paths under version 3 is withheld until `project add --confirm-withheld`, if it precedes the last change of voters or of a site's state | No stored field tells it from an addition of version 2 |
| A pinned copy that version 3 has swept is still deleted if an `unprotect` may cover its path | The two releases look alike, and no pin may override an owner's erasure |
| `s5cmd sync --delete` can delete every local file after a failed listing, and exits with an error | It does so with any server. The next sync downloads them again |
| With an agent of 6960906, a `protect` of a confirmed collection can exit 3 while another collection of that agent is suspended | Its collections share one epoch, which the refused background scan ends. Seen once under load; the test now repeats that one refusal for that agent |
| `project add` proves its agent's epoch before that waits for its lock, so a second agent process that writes meanwhile has a wider window than on 6960906 | By reading. Earlier writes are detected |
| On a link ten times slower than declared, 50 simultaneous protects reach 60% of its rate, and leaders change. 50 fetching processes at one site open 2,900 connections and fill its queue | [Run](decisions/upload-admission.md). Only uploads are admitted, and sessions start at the declared rate |
| A protect waits for a whole stripe of others, without a bound on the time, while they use two thirds of the declared link. Compactions need no admission, and a core trusts the rates that agents report | [Decision](decisions/upload-admission.md). A rate-limited job's stripe takes about 45 s |
| Skewed lookups had a p99 of 3.9 s in a core whose memory a control group limited | [Run once](decisions/index-beyond-memory.md). Not seen without that limit, and not repeated with it |
| Behind a link of 1 Mbit/s that is declared as 1,000, a fetch took 95 s against 76 s on 6960906. At 1 Gbit/s and 1% loss, one gets 240 Mbit/s | Run once each. Not fixed |
| A fetch with symbolic links waits for other programs' writes on overlays, old Btrfs and ext4 without a journal | It needs `syncfs` there. This may explain two fetches of the fault campaign that blocked for 160 s |
| Large files at 10 Gbit/s take 25 to 31% more CPU time than with 6960906, and the restore of 100,000 small files 9% more time. On a saturated disk, one run had a lookup p99 of 1.2 s | Three alternating runs. Sessions copy each byte twice more; the other two are not explained |
| The activation adds the fragments' trailers to a site's use, so a full site exceeds its pledge until groups have moved away | By reading. Not fixed |
| A small protect with a retention, or with a site already down, can still wait 12 s when its leaders' site fails | By reading. Not fixed |
| `audit PROJECT:PATH` omits the key reads that concern only a duplicate file which has left the project | Run. `audit COLLECTION:PATH` and `audit PROJECT` have them |
| Once a stripe is deleted, `audit COLLECTION:PATH` omits the reads of its seed through a duplicate or a former name, if either path has lost its copy | Run. `audit COLLECTION` has them. [Listing them for every path](bugs/audit/compaction_hides_readers_of_a_duplicate.md) would name false readers |
| `archive` and `compact` wait while the cores read the base of their incremental backup, which grows with the index: 0.5 to 0.8 s of CPU time for 512 MiB. `archive` waits for at most 10 minutes | Run, on an overloaded machine. Only a read of every byte finds a damaged base, and reusing an earlier read would let one count |
