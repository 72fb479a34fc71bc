# Leads on S3, gateways and the audit log

| Lead | Result |
|---|---|
| `audit_retention` deletes the records of changes | [Fixed](../bugs/audit/retention_deletes_records_of_changes.md) earlier |
| With a departed site and a later `--since`, the audit of a path omits fetches | Fixed earlier, by reading: `loadChanges` asks without `--since`, and widens its doubt for a lost site too |
| A disk within its reserve misses S3 records, and the other then fails | By reading, one such disk was already detected, since the counters have the same reserve. Two in turn were not: [fixed](../bugs/s3-and-console/s3_counters_misjudge_disks_that_missed_a_record.md) |
| A hung disk counts as a loss of S3 records | Fixed there too |
| S3 lists an unpublished collection as empty, also between two pages | The whole listing was fixed earlier (`s3_sync_deletes_download_of_unpublished_collection.md`). By reading, each page is a new linearizable listing with the same check. Not run |
| `wget` renames some files | [Handled](../bugs/s3-and-console/wget_writes_other_content_for_percent_names.md) earlier: the recipe ends with `b3sum --check` |
| Windows cannot replace a read-only file | [Fixed](../bugs/listings/windows_fetch_cannot_replace_read_only_file.md), but not run on Windows |
| A directory of links is a prefix without objects | Unchanged, after the [measured attempt](../bugs/s3-and-console/s3_lists_prefix_without_objects.md). Totals count links as files, so they cannot decide it |
| After segments are moved by hand, the error names no working `--since` | It named only the segment's start. It now names the end too (`TestErrorOfAMovedSegmentNamesAWorkingSince`) |
| Nothing signals the end of the audit log's copy to a replaced disk | Not examined |
| GETs fail after a silent drop of the gateway's connections | Not reproduced. By reading, they get 503 after 8 s without a witness, which is no wrong answer |
| `/healthz` of a gateway at a site that is lost or awaits admission | Not examined |
