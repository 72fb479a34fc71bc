# Excluding the path `run[1]` also excluded `run1`

**Found by.** An independent manual test (a model).

**How it showed.** `publish --exclude 'ROOT/run[1]'` left out both, without a warning.

**Cause.** A path on the caller's machine became a pattern without being escaped.

**Fix.** A path that exists is escaped. One with `*` stays a glob, so that a file named `*` cannot narrow an exclusion.

**Cost.** None.

**Test.** `TestExistingPathIsExcludedLiterally`.
