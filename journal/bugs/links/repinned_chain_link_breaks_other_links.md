# A changed link of a chain silently breaks a project's other links

**Found by** an independent test of the link fixes (a model).

**How it showed.** `latest` was pointed at another run. `project add` of a link through it, or `project update
--no-scan`, exited 0 without a message, and the links that were pinned earlier dangled.

**Cause.** A regression of [the fix for chain links](link_through_alias_shares_whole_directory.md), which exempted them
from the check even with a new text.

**Fix.** Without `--links`, a chain link with a new text is checked like any other. With `--links content`, each link of
the project that it leaves without its target gets a warning. Pinning those targets was rejected: the request does not
name their links, which may have been pinned with `--links keep`.

**Cost.** Such a request resolves all links of the project's collection. One that has itself changed at its origin
cannot be resolved, and gets no warning.

**Tests.** `TestSnapshots/retargeted`, `test/reproductions/wrong/repinned_chain_link_breaks_other_links.py`.
