# `publish --exclude` names an archived file instead of the excluded one

**Found by** an independent test (a model): `exclusion_names_archived_file_instead_of_excluded_one`. The message advised withdrawing a file that no pattern matched.

**Cause.** The core selected the items that the index lacked, which include archived and deleted files.

**Fix.** It selects the items that the collection's patterns cover.

**Test.** `TestExclusionNamesOnlyProjectsWithExcludedFiles`.
