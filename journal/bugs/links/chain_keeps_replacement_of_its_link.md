# A chain keeps the whole directory that has replaced one of its links

**Found by** a search for siblings of [link_loses_target_whose_parent_was_a_file](link_loses_target_whose_parent_was_a_file.md) (a model).

**How it showed.** `table` led through the link `run` to one file. A directory replaced `run`, and another link pinned it. After the
removal of that link, a member still read the whole directory. A file in place of `run` stayed likewise.

**Cause.** The replacement ended the chain at `run`, which then counted as its target. A later check only extended a chain, and
`run/table` is no extension of `run`.

**Fix.** A check drops a last element that the link only passes through, if the project no longer has a link there. An addition that
changes a target also checks the other links, if one of their chains overlaps it.

**Cost.** Such an addition has the agent resolve all of the collection's pinned links, as an update does.

**Not covered.** The agent resolves a link only [while the origin has its pinned text](link_through_outdated_link_keeps_no_target.md).

**Tests.** `TestSnapshots/replaced-link`, `test/reproductions/access/chain_keeps_replacement_of_its_link.py`.
