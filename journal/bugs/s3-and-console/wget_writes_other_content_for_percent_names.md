# `wget -r` saves a name with a percent escape over another file

**Found by** an independent test (a model): `wget_writes_other_content_for_percent_names`. wget 1.21 exited 0, and `run 1.csv` had the content of `run%201.csv`.

**Cause.** GNU Wget 1 decodes the last name of a URL twice, and the directories once. It treats the name of `Content-Disposition` likewise, so no option helps.

**Fix.** A page for the user agent `Wget/1.` links such a file through the route `escaped`, with its last name encoded twice. Other clients decode once, and keep the plain link.
The guide's command also keeps control characters in names, and includes the check of the manifest in its exit code.

**Test.** `TestWgetKeepsNamesWithPercentEscapes`.
