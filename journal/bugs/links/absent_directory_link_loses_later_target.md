# A link whose chain gains a link loses its target

**Found by** an independent test of the clients (a model). The case with `--no-scan` came from a review (a model), and was then reproduced.

**How it showed.** `first -> current/table` was added while it dangled. `current -> release` appeared, and a second link pinned that
chain. Removing the second link dropped `release/table`. The same happened after `project update --no-scan` had pinned a new text of
`current` that led to another link's target.

**Cause.** The recorded chain of an unchanged link was only ever extended, and only by a request that checked that link.
`current/table` is no prefix of `current`, `release/table`, and an update without a scan checks no unchanged link.

**Fix.** Pinning a link ends each chain that led beneath its path at that link. A request that pins and checks a link at the end of
a recorded chain then records the chains of all links again.

**Replaced attempt.** Checking all unchanged links in an update that pins any link fixed only the case with `--no-scan`.

**Cost.** Such a request resolves all links of the project's collection.

**Tests.** `TestSnapshots/relinked-later` and `relinked-index`; `absent_directory_link_loses_later_target.py` and
`unscanned_update_forgets_redirected_chain.py` in `test/reproductions/wrong`.
