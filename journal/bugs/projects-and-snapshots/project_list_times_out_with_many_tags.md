# `project list` times out in a project with many tags

**Found by** the fix of [a related bug](../links/link_removal_times_out_with_many_tags.md) (a model), from reading, and then reproduced.

**How it showed.** With 100,000 links and 120 tags, `project list` exited 4 after 60 s once one link had been removed.

**Cause.** Each tag replays the project's links, and the listing was one call without progress. `publish` and `unpublish` make the
same call for their messages.

**Fix.** A stream reports each version or tag. The client makes the former call if the core is of an earlier release.

**Tests.** `TestListingOfServingProjectsReportsProgressForEachTag`, `test/reproductions/hang/project_list_times_out_with_many_tags.py`.
