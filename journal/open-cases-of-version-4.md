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
| After an upgrade from 6960906, a frozen project of 300 named files withholds its last one, because the collection has a link elsewhere. It cannot be added again | Run. No reliable way was found to tell stages of versions 2 and 3 apart |
| `ResolveLinkChain` gives a tag's reader the unshared target path of a withdrawn link | Run. Untried fix: refuse `IsWithdrawn`, and call `withholdItems` |
| Listings give readers `LinkTarget.root_alias`, an absolute path on the owner's machine | Run. Untried fix: clear it for non-owners in `setLinkTargets` |
| `project tag`, `project freeze` and `protect PROJECT:` exit 0 with withheld items | Run. By reading, those get no copy or hold. Untried fix: refuse in `inspectVersion` |
| A link that was indexed as external becomes internal through a new alias of the root. `project add --links content` exits 0, but the target cannot be read | Run. By reading, it could also be saved outside the link's region |
