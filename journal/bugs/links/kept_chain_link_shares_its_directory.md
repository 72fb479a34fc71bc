# A link that outlives its directory shares its whole target

**Found by** an independent test of the fixes of links (a model).

**How it showed.** `views/current` was pinned within a directory target, and stayed only for the chain of another link. The
next `project update --links content` shared all of the directory to which it leads.

**Cause.** It had no rule `CHAIN_LINK`, so it counted as a link that needs its own target.

**Fix.** An implicit link outside every needed directory counts as part of a chain.

**Tests.** `TestSnapshots/unlinked-alias`, and `test/reproductions/access/kept_chain_link_shares_its_directory.py`.
