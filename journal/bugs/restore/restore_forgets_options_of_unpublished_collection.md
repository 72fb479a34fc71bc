# After a restore, an unpublished collection loses its exclusions and its region

**Found by** an independent test of the operator's tools (a model).

**How it showed.** A collection was published with `--exclude` and `--region` after the backup, and unpublished. After
a restore without a replica, a plain `publish` indexed the excluded file, and `protect` saved in the default region.

**Cause.** The agent rightly did not register the collection again, but `publish` never read its record of it.

**Fix.** `publish` starts from that record while the core lacks the collection. It does not narrow the lost ID, which
the core does not know. Such an exclusion can be removed once the collection is published again.

**Tests.** `TestPublishKeepsTheOptionsOfALostUnpublishedCollection`,
`test/reproductions/access/restore_forgets_options_of_unpublished_collection.py`.
