# `site away` ignores lost sites whose groups are not rebuilt

**Found by** a review of the code (a model).

**Cause.** Only unreachable and absent sites counted, so a third site could be switched off while stripes had no margin.

**Fix.** Under version 3 the command lists the lost sites, and the sites with a store that is down or lost, that still
have groups. They count as absent.

**Cost.** The window of a site that shares stripes with them is refused until repair has finished.

**Test.** `TestUnrepairedSitesCountAsAbsent`.
