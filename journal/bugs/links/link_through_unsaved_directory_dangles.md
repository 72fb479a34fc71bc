# A restored link dangled because its text passes through another directory

**Found by.** An independent manual test (a model).

**How it showed.** A link with the text `../x/../y/t` was saved with `y/t`, but without `x`.

**Cause.** Only the links of a chain and its end counted as needed.

**Fix.** The resolver also lists each directory that `..` leaves, and the core stages it as empty unless the tree has
it. Projects do not pin such directories.

**Cost.** None.

**Test.** `TestLinksAndDuplicates/traversed`.
