# A link that was pinned before its target loses it

**Found by** an independent test of the fixes of links (a model).

**How it showed.** A link was added while its target was absent, and a second one later pinned that target. The removal of
the second left the first dangling.

**Cause.** A chain was recorded only up to what the project had for links at that time.

**Fix.** It also records the elements that a later link may pin, including an absent target. Such a link to a directory keeps
nothing within it, since it may have been pinned without its content on purpose.

**Tests.** `TestSnapshots/unlinked-chain`, and `test/reproductions/wrong/earlier_link_loses_later_target.py`.
