# A file that version 3 added by name is withheld, and a frozen project cannot get it back

**How it showed.** After an upgrade from 6960906, a frozen project of 300 named files withheld its last one, because the collection had a link elsewhere. `project add` was refused.

**Cause.** The history has 256 paths of an addition. The others can be link targets only under version 2, but a stage of version 3 without links looks the same.
The only confirmation was an addition, which pins the current version.

| Evidence that a stage pinned no target | Result |
|---|---|
| The log index at which version 3 was activated | Not stored |
| The stage has no link item | Pruning deletes a removed link |
| The order of the stage's rules | Targets follow the named paths, but may also sort after them |
| Every site declared version 3 when it joined | The founder may have had version 2 |
| `Directory.topology_version`, when version 4 is activated | Chosen. An activation begins a topology, so every later entry had version 3 |

**Fix.** The activation of version 4 stores that index, and no later stage counts as unrecorded. A stage before the last change of the topology (such as a site's
state) stays ambiguous. For those, the log command `confirm_items` writes only a history record, so it works for a frozen project, for tags, and without the original or the agent.
`project add --confirm-withheld` proposes it, and so does an addition that names a withheld item of a frozen project.

**Tests.** `TestPathsThatVersion3AddedByNameAreNotWithheld`, `TestWithheldItemIsConfirmedWithoutChangingAnyVersion`.
