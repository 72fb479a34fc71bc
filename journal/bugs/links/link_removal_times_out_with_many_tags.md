# Removing a link times out in a project with many tags

**Found by** an independent test of the fixes of links (a model).

**How it showed.** With 100,000 links and 120 tags, `project remove` of one link exited 4 after 60 s.

**Cause.** After a withdrawal, each tag [replays the links](link_withdrawal_breaks_backups.md). The removal loaded all tags,
twice, without progress and beyond the timeout of its attempt to end holds.

**Fix.** It loads them only to count what it has withdrawn, reports each as progress, and leaves the holds to the
background after that timeout.

**Same mistake elsewhere.** [`project list`](../projects-and-snapshots/project_list_times_out_with_many_tags.md).

**Tests.** `TestLoadingOfTagsReportsProgressAndEndsWithItsContext`, and
`test/reproductions/hang/link_removal_times_out_with_many_tags.py`.
