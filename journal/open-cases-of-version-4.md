# Open cases of the mechanisms of version 4

Independent testers (models) reported these. None is fixed.

| Case | Evidence |
|---|---|
| After a restore, nobody can confirm a collection that only `durability` has. Its stripes stay suspended, and `site leave` stalls | Run. Lifting that suspension did not end the stall |
| A restored shard that is ahead of `access` by more than `pruneDelay` may lack project items, and `incomplete_projects` omits the project. It needs `--allow-data-loss`, or no witness of the later entries | Read |
| A bare `ls` shows a suspended project's name to its grantees | Run. Filtering in `catalog.listNames` passed its unit test |
| A manager whom a restore revives can `revoke` and `project remove` while the project is suspended | Read |
| A confirmation repeats no narrowing for a transferred collection, or through an agent of 6960906 | Read |
| A refused `protect --region` can cancel a repeated pending rule until the next protect | Read |
| Repeating a move that a restore undid may skip the guard against deletions | Read |
| A pinned copy that version 3 has swept is still deleted if an `unprotect` may cover its path | Read |
| `s5cmd sync --delete` can delete every local file after a failed listing. It exits with an error | Run |
| A fetch does not notice a file system that silently ignores `chmod` | Read |
| In `TestLimitFounderOnItsFirstImageNeedsAWitness`, reads do not always return after the founder rejoins. Once its core was down, and once its agent was refused as a second copy | Failed in two of three runs on real processes |
