# S3 and the console on the gateway

## No protocol library

gofakes3 was considered, but it is a fake for tests. Four read
operations and signature checking take about 700 lines. The tests sign with the AWS SDK's own signer,
compare listings with a model, and run rclone and the AWS CLI.

Each kind of test found something that the others missed:

- The AWS CLI could not connect at all, while rclone worked. OpenSSL asks for a session ticket and Go's
  client by default does not; the shared port has no ticket keys.
- The model found two markers that silently shortened a listing: one with a NUL byte, which the index
  refuses, and one ending in `/`, which it takes as the end of that subtree.

## The gateway's own port

A second port would need configuration, a firewall rule, and a way to tell users its number. Nodes now
send a fixed TLS server name, and any other handshake is a web client. Browsers reject Ed25519, so that
side has its own P-256 certificate. It is a self-signed leaf and not an authority, so that trusting it
grants nothing else.

## Ranges from clients that send no If-Match

| Option | Outcome (reasoned, not measured) |
|---|---|
| Rely on `If-Match` | Mixes versions for any client that does not send it |
| Refuse ranges for some time after a change | Breaks a download right after `project update` |
| Keep serving the first version seen | The origin usually no longer has it |
| **Remember the version last shown to the access key, and refuse others** | Chosen. HEAD or a listing starts a new download, unless a range of the old version is in flight |

What remains open is two programs that share one key, and a gateway that restarts in mid-download.

## Pages without script

Server-side templates and SVG need no build step, and allow a content security policy with no script at
all. Looking at the first screenshot showed sites in order of admission, and charts that were four fifths
empty. It also showed that "link use" misses the uplink of a site whose agent is sending, because agents
have no address to poll; the page now says so.
