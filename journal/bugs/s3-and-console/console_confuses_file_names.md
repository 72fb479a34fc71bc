# The console shows two names as one, and saves `%41` as `A`

**Found by** an independent test of the console (a model).

**How it showed.** A name with a line feed looked like the literal `line\nfeed`. Chromium saved the file `%41` as
`A`.

**Cause.** Backslashes were not escaped, and browsers percent-decode a plain `filename` parameter.

**Fix.** Names are shown with doubled backslashes. A name with `%` or `=` is sent as `filename*` (RFC 8187).

**Test.** `TestConsoleAnswers/names_differ`, and `TestConsoleAgreesWithStatusInBrowser/download_name`, in Chromium.
