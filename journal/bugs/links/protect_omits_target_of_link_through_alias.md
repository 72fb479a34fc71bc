# A link through an alias outside the publish roots, or of a subdirectory, loses its target

**Found by** an independent test (a model).

**How it showed.** `protect` exited 0 with a warning, and without the target.

**Cause.** The agent resolved only prefixes within its publish roots, and compared them only with the root.

**Fix.** It takes the shortest prefix whose real path is within the root. A relative link stores that path in `aliased_path`, from
version 5. Rewriting its text instead would misdirect a link with the same text in another directory.

**Cost.** Some `lstat` calls for each link that leaves the collection, which can trigger an automount. A hung mount outside the publish
roots delays one command by 5 s, and such links count as external until it answers.

**Tests.** `TestLinkReturnsThroughAnyAliasOfAPath`, `TestIncompleteScans/alias`. Script:
`protect_omits_target_of_link_through_alias.py`.
