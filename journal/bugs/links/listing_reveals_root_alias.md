# Listings reveal an alias of the collection's root

**How it showed.** With `include_link_targets`, every reader got `LinkTarget.root_alias`, an absolute path on the owner's machine.

**Cause.** The listing copied the stored record. Only `RedactCollection` knew that the root is private.

**Fix.** Only the collection's owner, and so its agent, gets the alias. Another owner's protect then sees a chain that leaves the collection, and has the core resolve it.

**Test.** `TestOnlyTheOwnerSeesAnAliasOfTheRoot`.
