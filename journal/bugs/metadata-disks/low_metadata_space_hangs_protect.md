# Below the metadata reserve of the owner's site, a `protect` of a duplicate file never ended

**Found by.** An independent test of links, logs and S3 (a model).

**Symptom.** With 85 of 400 MiB free on both metadata disks of the owner's site, `protect --timeout 15s` still ran
after 45 s, although four other cores were healthy.

**Cause.** Since 44d8109 such a core refuses audit records, so `StageScan` failed there after its first reply. Each
retry used a new connection, which knew of no failure and chose the same core. Each reply counted as progress.

**Fix.** d75ce2f, made for [another bug](../stale-replicas/link_cut_during_scan_hangs_protect.md): the attempts share one connection, and
repeated replies are no progress. With only the shared connection undone, the script fails with "no progress for 15s".

**Tests.** `TestStagingFailsOverFromACoreThatRepliesBeforeItFails`, `TestProtectBelowTheMetadataReserveIsAudited` and
`test/reproductions/hang/low_metadata_space_hangs_protect.py`.
