# `protect PROJECT:PATH` exits 0 although another owner's link has an unsaved target

**Found by** an independent test of the clients (a model).

**How it showed.** A manager protected a directory whose link had a copy, but whose pinned target had none. The command exited 0, and
the target was lost with its original.

**Cause.** For another owner's collection the client checked only the items within PATH.

**Fix.** If PATH has links, it checks the project's whole collection. If a file fails, it reads the pinned links, and reports the
file only if they lead to it. Only the owner knows the root, so an absolute link, or one that leads above the root, is
[resolved by the owner's agent](foreign_link_to_root_is_not_checked.md).

**Not chosen.** Reporting every unsaved file of the collection would fail a path that its owner has saved completely.

**Cost.** One more listing, whose paths stay in memory, and then an audited read of each link. With `--region`, an unfinished
narrowing of any of the collection's items fails the command.

**Tests.** `TestPinnedTreeFindsWhatLinksNeed`, `TestSnapshots/foreign-target`,
`test/reproductions/loss/foreign_path_protect_skips_link_targets.py`.
