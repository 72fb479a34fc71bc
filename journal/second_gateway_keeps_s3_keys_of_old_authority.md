# S3 keys of a second gateway still read data after `site replace-authority`

**Found by** an independent test of the list of promises (a model).

**Trigger.** plain use. A site has two gateways, and the second issues S3 keys. The site follows the runbook for a
stolen authority: replace, approve, `--install`, and `site add-node` again for the second gateway.

**Expected.** all the site's earlier credentials are invalid; the runbook says that every user "gets new S3 keys".

**Got.** the old profile exits 3, but the old S3 keys get 200 and the bytes of another site's granted file. Keys
last up to 90 days.

**Runs.** 3 of 3; 3 controls passed (keys of the first gateway get 403).

**Probable cause.** only `installAuthority` calls `RemoveWebSecrets` (internal/cli/setup/authority.go:107).
`addNode` (internal/cli/setup/node.go:81) installs the new authority beside the old S3 signing key, so the gateway
mints valid user certificates for old keys. Confirmed by the control and by reading.

**Same mistake elsewhere.** that gateway also keeps its sealing key and self-signed web key (authority.go:104); not
run.

**Status: open.** No fix has been tried yet. Suggested: derive S3 secrets from the authority's certificate too, or
have `addNode` remove the web secrets and reseal when the authority differs.

**Test.** `test/reproductions/access/second_gateway_keeps_s3_keys_of_old_authority.py`, an expected failure.
