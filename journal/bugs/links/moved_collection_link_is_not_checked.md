# A link through another name of the root counts as leaving the collection

**Found by** an independent test of recent fixes (a model).

**How it showed.** A collection's root moved, and a link took its former place. An older absolute link thus still led to an unsaved
file of the collection. A manager's `protect PROJECT:PATH` exited 0 in silence, and the owner's with the warning that the target
was outside the collection. Neither saved it.

**Cause.** The agent examined nothing outside the root, so it could not see a chain return.

**Fix.** When a chain leaves the root, the agent tests whether a prefix of its remainder resolves to the root. It does so only
at, above or beneath its publish roots.

**Not chosen.** Following every outside link would make a pinned chain depend on links that no version records, and would trigger
automounts anywhere on the machine.

**Cost.** Some `lstat` calls for each link to another path of a publish root. A hung mount there delays one command by 5 s.

**Not covered.** An alias outside the publish roots or of a subdirectory, and any alias while such a call is blocked, still counts as
outside the collection, with the owner's warning.

**Tests.** `TestLinkReturnsThroughAnAliasOfTheRoot`, `test/reproductions/loss/moved_collection_link_is_not_checked.py`.
