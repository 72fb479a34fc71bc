# A mirror of an unpublished collection deleted every file

Found by an independent test, `mirror_of_unpublished_collection_deletes_all_files.py`. After `unpublish` of a collection without
durable copies, the refresh of its owner, or of a reader with snapshots, deleted every file and exited 0.

**Cause.** The listing of an unpublished collection was empty and complete.

**Fix.** `requirePublished` fails every page of the current files. The console shows the owner the durable copies instead.

**Cost.** `ls` of an unpublished collection exits 3 for its owner too.

**Test.** `TestListingFailsOnceItsCollectionHasBeenUnpublished`, `TestMirrorOfACollectionOutlastsAnUnpublication`.
