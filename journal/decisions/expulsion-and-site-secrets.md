# Expelling a site, and protecting a site's secrets

In 35c7da3 a site that had left could run `site resume` alone and regain a vote and a key share. The
`return` case of `TestReturnAndExpulsionNeedApprovals` fails on that binary at its first assertion, with
exit code 0 instead of 3. One fragment disk held the site's authority and key share in the clear, and
neither an authority nor a node could be revoked.

## Approvals

| Option | Verdict |
|---|---|
| A command kind and a stored request for each change | Not built: three copies of the admission's bookkeeping |
| A request ID that describes the change, passed to the existing `approve_site` | Chosen. No request has to be opened, so a site that has lost control of its authority needs no valid certificate to ask. The price is an ID of about 500 characters for a new authority |

One record is stored for each site, kind and approver, which bounds the state, and it expires after 7 days,
as a transfer's does. Without that, one approval a year would eventually expel a site. Admissions keep
their stored format, and share only the counting rule.

"Has left" is `retired` and `leaving`, which version 1 already wrote on a completed leave. A site that ran
`site leave` under version 1 while it was lost cannot be told from one that was declared lost.

## Expulsion

The last approval makes the site leave irrevocably, and the ordinary drain begins. The leader of
`durability` completes it as soon as no stripe, majority or key depends on the site. The state machine
cannot decide that: stripes are in another group, and proofs of shares are not in any log.

A store that died just before the approval still counts as up for 10 s. So an expulsion of a site that
holds fragments waits 15 s, and the test kills its stores just before the deciding approval. A stripe that
is already lost does not delay it, or a federation that had lost three sites could expel none of them.

The trigger of the new key compares log indexes: each key records the latest expulsion at its generation.
A count of expelled sites would repeat after a restore.

The first version of the test assumed that a stripe spans all six sites. It spans four, and the chosen site
held nothing and was rightly expelled at once.

## Splitting

| Option | Verdict |
|---|---|
| Shamir shares of each file, in place of its copies | Not built. A crash after one of three disks has the new generation, plus one lost disk, leaves one share of each generation |
| One sealing key in shares; the files stay mirrored, as ciphertext | Chosen. A file's writes keep their atomicity. A key's shares are stored before any file uses it, and erased only when every file under the next key is on two disks |
| Shares on three disks, like the former copies | Not built. `TestKeysAreMirroredAgain` loses two of those three disks at once, which 35c7da3 survives |

With a share on every disk, any two discarded fragment disks would yield the authority, however many years
apart. So a disk without a share causes a new key, and an old disk combines with no later one.

The gateway's own credentials and S3 key are sealed too. With the first, one disk could have joined a
resharing as the site's gateway, and been dealt a fresh share.

## Revocation

A node's certificate has generation 0, so `site revoke-node` revokes the name for good. A connection
used to verify the issuer once; it now does so again when the site's authority changes, and a pooled
outbound connection fails when its server is revoked.

The console's sites page made no call to a core, and its sampler kept acting as the first administrator
who had opened it. Each page now checks the cached directory, and the sampler follows the latest viewer.

Replacing an authority does not start a resharing, and the credentials of cores and stores are not sealed.
