# Removing an alias takes the target of a named link

**Found by** an independent test of the clients (a model).

**How it showed.** `latest` was added by name, and its new text was pinned as part of the chain of `alias`. The removal of
`alias` left `latest` dangling.

**Cause.** A link that a request pinned within a chain got no record of its own.

**Fix.** Every checked link is recorded.

**Tests.** `TestSnapshots/relinked-named`, and `test/reproductions/wrong/removed_alias_drops_target_of_named_link.py`.
