# Open cases of the mechanisms of version 4

Independent testers (models) reported these.

| Case | Why it stays |
|---|---|
| A restore does not notice project items that a later shard pruned under federation version 3 | That version records no pruning. It needs `--allow-data-loss`, or no witness of the later entries |
| After a restore, the new owner of a transferred collection can list names that its former owner had excluded since the backup | The former agent repeats only regions. By reading |
| An addition of over 256 paths under version 3 is withheld until `project add --confirm-withheld`, if it precedes the last change of voters or of a site's state | No stored field tells it from an addition of version 2 |
| A pinned copy that version 3 has swept is still deleted if an `unprotect` may cover its path | The two releases look alike, and no pin may override an owner's erasure |
| `s5cmd sync --delete` can delete every local file after a failed listing, and exits with an error | It does so with any server. The next sync downloads them again |
| With an agent of 6960906, a `protect` of a confirmed collection can exit 3 while another collection of that agent is suspended | Its collections share one epoch, which the refused background scan ends. Seen once under load; the test now repeats that one refusal for that agent |
| A collection's reader without `--with-snapshots` gets an archived version again once the file that had replaced it is deleted | Run. A new file only hides an archived one; `unprotect --archived` ends it |
| `Authorize` permits a grantee's archived file without confirming the `durability` group | By reading. Not fixed |
| Over its quota, a `protect` after a rename that empties a directory exits 6, although it saves no new content | Run. Not fixed |
| A partly refused `unprotect` still drops archived files from scheduled snapshots | By reading. Not fixed |
| A protect of a link saves its released target, but a schedule drops that again with a warning, and a prune then releases it | Run. Not fixed |
| `NarrowRegion` has no job fence, a project job's pins ignore the fences of a move and an `unpublish`, and `OpenStage` clears a schedule's exclusions before it confirms its caller | By reading. Not fixed |
| Behind a link of 0.3 Mbit/s that is declared as 1,000, a fetch took 122 s against 79 s for 6960906. At 1 Mbit/s it abandoned a live origin after 1.5 s | Run once. Not fixed |
| A forwarded connection outlives a revocation, though each call is checked. An identified peer can make a server buffer 4 GiB for each session | By reading. Not fixed |
| Seed 1 of the fault campaign failed twice at a machine load of 400 to 690: two small fetches blocked for 160 to 185 s | Unexplained. The unbounded `syncfs` after symbolic links is the suspect |
| The campaign's `validateSuccessor` would flag a legal move between healthy disks, and the rebalancing test may kill a store with no move pending | By reading. These are gaps of the tests |
| `protect` of 4 GiB at 10 Gbit/s takes 8.5 to 9.4 s, against 6.1 to 6.2 s on 6960906, with 1.8 times the CPU time | Three alternating runs. The cause is not traced; multipath sessions are the suspect |
| After its link fell from 600 to 100 Mbit/s, a stripe committed 16 to 33 s later, and once only with the next one | Six runs, and one failure of `TestWriterIsKilledWithPartOfAFileCommitted`, whose second stripe is now larger. Not compared with 6960906 |
| After a `publish --move` to another agent, the model accepts an unpublished collection after every restore, and not only after one that lost the move | By reading. A gap of the test |
