# A succeeded job is listed as "494 KiB of 551 MiB"

**Found by** two testers (models).

**Cause.** The total counts whole unsaved files, and the done bytes only what was sent, which omits reused blocks.

**Fix.** A run that has ended without a failure is listed as done. While it runs, the total still includes those blocks.

**Test.** `TestSucceededJobWithReusedBlocksIsListedAsComplete`.
