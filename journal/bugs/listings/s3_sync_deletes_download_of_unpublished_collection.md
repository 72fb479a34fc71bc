# `aws s3 sync --delete` emptied the download of an unpublished collection

Found by an independent test, `s3_sync_deletes_download_of_unpublished_collection.py`. ListObjects returned 200 without objects.

**Cause.** The gateway checks a name with a listing that starts after all paths, which the core took for the end of a matched
listing.

**Fix.** `requirePublished` applies to every page, so the bucket gives 403.

**Cost.** None.

**Test.** `TestListingFailsOnceItsCollectionHasBeenUnpublished`.
