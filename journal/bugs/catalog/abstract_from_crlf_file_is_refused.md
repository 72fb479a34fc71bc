# An abstract from a file with CRLF is refused

**Found by** an independent test (a model): `abstract_from_crlf_file_is_refused`. The error quoted 80 printable characters.

**Cause.** The shell's `$(cat FILE)` removes the final LF and leaves its CR, and the client replaced only pairs.

**Fix.** The client trims white space and a byte order mark from every field, and converts each line ending of an abstract.

**Test.** `TestDescriptionIsTakenAsPasted`.
