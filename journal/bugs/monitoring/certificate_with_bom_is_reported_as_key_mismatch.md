# A certificate with a byte order mark is reported as a key mismatch

**Found by** an independent test (a model): `certificate_with_bom_is_reported_as_key_mismatch`. The gateway exited with "private key does not match public key".

**Cause.** Package `pem` skips a block that does not begin a line, so the issuer's certificate was taken for the leaf.

**Fix.** Both files are read without byte order marks, also between concatenated blocks.

**Test.** `TestCertificateFilesMayHaveByteOrderMarks`.
