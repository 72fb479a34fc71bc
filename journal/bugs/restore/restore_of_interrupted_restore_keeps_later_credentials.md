# The output of an interrupted restore keeps later credentials valid

**Found by** an independent test (a model).

**How it showed.** With that directory as FILE, a profile that was authorized after the backup still read data.

**Cause.** Its log index was that of the new history, so every lost generation counted as restored.

**Fix.** That of [interrupted_restore_cannot_be_repeated](interrupted_restore_cannot_be_repeated.md). The directory is refused as FILE,
whatever the flags.

**Test.** `TestInterruptedRestoreIsNoSourceAndCanBeRepeated`. The script is
`restore_of_interrupted_restore_keeps_later_credentials.py`.
