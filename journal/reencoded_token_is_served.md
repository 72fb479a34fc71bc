# A token in UTF-16 or with wrapped lines is served, and logs in

**Found by** an independent test of the agent (a model).

**Trigger.** plain use. A published directory has an unused token saved as UTF-16 (Windows PowerShell's `>`), or
wrapped at 50 columns. The owner adds the collection to a project and grants it.

**Expected.** both files are skipped as credentials.

**Got.** the grantee fetches both, and `login --token-file` exits 0 with each.

**Runs.** 2 of 2; 2 of 2 controls passed.

**Probable cause.** internal/server/agent/dataset/credential.go:22 needs the prefix and 40 contiguous ASCII
characters, whereas `login` accepts UTF-16 and line breaks. Inferred from code.

**Same mistake elsewhere.** the other patterns, such as a UTF-16 configuration with a client secret (not run).

**Status: open.** No fix has been tried yet. Suggested: decode a head with a UTF-16 byte order mark first, and
permit white space inside the token.

**Test.** `test/reproductions/access/reencoded_token_is_served.py`, an expected failure.
