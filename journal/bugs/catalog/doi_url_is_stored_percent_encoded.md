# The URL of a DOI is stored percent-encoded

**Found by** an independent test (a model): `doi_url_is_stored_percent_encoded`. Every citation had `soil%282026%297`.

**Cause.** The client removed the resolver's address, but did not decode the rest.

**Fix.** It parses the URL and takes its path, with or without a scheme or a `DOI:` before it. `search` does the same.

**Test.** `TestDescriptionIsTakenAsPasted`.
