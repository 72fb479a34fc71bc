# `project check` accepts a directory that equals no version

**Found by** a review of the client (a model).

**How it showed.** In a test of the client, an update changed `a` and added `b` during a check. A directory with the old
`a` and any `b` passed.

**Cause.** The check compared the content with one listing, and looked for extra files with a second one.

**Fix.** One listing serves both. `CheckExactDirectory` replaces `CheckExtraFiles`, which no release had.

**Test.** `TestExactCheckComparesWithOneVersion`.
