# `project add` does not name an absolute link into its own collection

**Found by** an independent test of the clients (a model).

**How it showed.** `project add --links content` pinned such a link and its target without a warning. The member's copy
of the link led to the owner's path.

**Cause.** The agent resolves links on the owner's machine, where the chain ends in the collection.

**Fix.** The agent also reports whether a link's text is absolute or leads above the root, and `project add` and
`project update` name that link. The text is the link's hashed content, so a fetch cannot rewrite it.

**Tests.** `TestLinksResolveWithinTheCollection`, and `test/reproductions/wrong/absolute_link_dangles_unnamed.py`.

**Regression test.** `testAbsoluteLinkIsNamed` in `test/regressions`.
