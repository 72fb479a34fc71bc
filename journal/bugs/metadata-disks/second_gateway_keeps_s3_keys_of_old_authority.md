# S3 keys of a second gateway still read data after `site replace-authority`

**Found by** an independent test of the list of promises (a model).

**How it showed.** After `site replace-authority` and a new `site add-node`, S3 keys of the second gateway still read
data.

**Cause.** Only the first gateway's installation removed the S3 signing key.

**Fix.** `site add-node` replaces the web secrets and the sealing key when it finds another authority, through the same
function as `--install`.

**Test.** `TestFurtherGatewayDropsItsS3KeyWithTheOldAuthority`.
