# Variants of zstd, tar and ZIP serve a profile

**Found by** an independent test of the fix of [archived_credential_is_served](archived_credential_is_served.md) (a model).

**How it showed.** The agent served archives of a profile that `pzstd`, `tar --label`, `zip -s`, a streamed `zip -0` or
`zip -0 -fz` had written.

**Cause.** It knew one magic for each format, and stopped at a tar file's first end marker. A stored ZIP member without
a size in its header ended at the next signature, which may be that of a spreadsheet within it.

**Fix.** It accepts skippable zstd frames, the markers of split ZIP files, and any tar header with a right checksum, and
continues after an end marker. It reads ZIP64 sizes, and ends a streamed member only after a descriptor with its size.

**Test.** `TestCredentialIsFoundInVariantsOfEachFormat`, each of whose cases fails without the fix.
