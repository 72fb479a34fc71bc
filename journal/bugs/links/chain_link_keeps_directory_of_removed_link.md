# A link within a chain keeps a whole directory shared

**Found by** an independent test of the clients (a model).

**How it showed.** `one` led through `store/current` to one file of `v1`. After a link to `store` was added and removed, all
of `v1` stayed shared and mirrored.

**Cause.** The search for needed targets followed the own record of `store/current`, although only the chain of `one` still
needed that link.

**Fix.** It follows only named links, and those beneath a needed directory.

**Tests.** `TestSnapshots/unlinked-alias`, and `test/reproductions/access/chain_link_keeps_directory_of_removed_link.py`.
