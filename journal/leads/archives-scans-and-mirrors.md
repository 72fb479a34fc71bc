# Leads on archives, scans and mirrors

Testers (models) left these without a script. "Fixed before" means that the named entry covers the lead; it was read, not run again.

| Lead | Result |
|---|---|
| `archive` of an emptied directory omits its mode and mtime | [Fixed before](../bugs/archive/archive_omits_mode_of_emptied_directory.md) |
| An archived link hides an archived directory for good | [Fixed before](../bugs/archive/archived_link_hides_archived_directory_permanently.md) |
| A missing mount drops archived files from snapshots | [Fixed before](../bugs/archive/missing_mount_drops_archived_files_from_snapshot.md) |
| A tag or freeze accepts an unstable copy | [Fixed before](../bugs/copy-lifetime/tag_and_verify_accept_unstable_copy.md) |
| A file that is renamed during an archive stays listed under both names | For a rename during the upload, [fixed before](../bugs/archive/archive_revives_file_deleted_during_upload.md). By reading, one after the hold leaves the old name archived, like any deletion of an original |
| A mirror reverts to a restored index | [Fixed before](../bugs/listings/mirror_reverts_to_restored_index.md) |
| `unpublish` ends a listing with exit code 0 | [Fixed before](../bugs/listings/unpublish_ends_fetch_and_verify_with_success.md) |
| S3 lists an unpublished collection as empty | [Fixed before](../bugs/listings/s3_sync_deletes_download_of_unpublished_collection.md) |
| An empty root after `unpublish` counts as deletions | [Fixed before](../bugs/scanning/empty_root_after_unpublish_is_saved_as_deletion.md) |
| A rename of only the case deletes a mirror's files on exFAT | [Fixed before](../bugs/listings/mirror_deletes_new_files_after_case_rename.md) |
| A mirror's top directories keep mode 0700 after the root had 0700 or 0500 | Not reproduced on real processes, for both modes, with and without other files in the output directory. The next refresh gave 0755 |
| A failed mirror adopts the files of a plain fetch | [Fixed before](../bugs/listings/failed_mirror_later_deletes_files_of_plain_fetch.md) |
| `publish --move` fails a running fetch | [Fixed before](../bugs/fetch/move_fails_running_read_as_not_shared.md) |
| A mirror is complete after a failed `syncfs`, and names no federation | Fixed before: [the first](../bugs/fetch/mirror_succeeds_without_sync_after_failed_sync.md), [the second](../bugs/listings/mirror_accepts_collection_of_other_federation.md) |
| An edit behind an attribute cache hides from a mirror's stamp | By reading, `ownsEntry` hashes a file before it is replaced or deleted. Not run on NFS |
| Block reuse at 16 GiB, prunes of 100,000 snapshots, resumed parts with a pruned base, archives of earlier releases' copies, a restore from an archive's backups | Not examined |

Two known issues were read, and no fix was built:

- **`protect PROJECT:` behind an unreadable link from before version 4.** The index has only the hash of its target. Cancelling every release of the project in
  doubt would undo an owner's `unprotect` of unrelated files. The command names the link and fails.
- **A mirror drops a file whose renames pass all four listings.** The source still has it, and the next refresh fetches it. Keeping it needs a lookup of the index
  by hash, or no deletions at all in a collection that always changes. `TestMirrorKeepsAFileThatIsRenamedDuringEachListing` is the expected failure.
