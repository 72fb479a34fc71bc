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

s3transfer 0.17 (the AWS CLI) sends `If-Match` with every range. rclone 1.60 and 1.73 send none, which
`TestRclone` shows by being refused. The server cannot tell which download a request belongs to.

| Option | Outcome (reasoned, unless a test is named) |
|---|---|
| Rely on `If-Match` | Mixes versions for rclone |
| Keep serving the first version seen | The origin usually no longer has it |
| Remember in memory the version last shown to the key; HEAD or a listing moves it | The first design. It mixed versions after a restart, after an hour's pause, when its table was full, and when a second program with the same key sent HEAD |
| Refuse ranges for some time after a change | Stateless, but the index has no time of change (an mtime is not one) and no trace of deleted entries, so it would also refuse new files, right after `project add`. A long pause would still mix versions |
| Refuse keys that are older than the gateway's process | Sound, but every restart would break every user's keys |
| Release the version when its ranges have covered the object | Unsound: two partial readers look like one complete download |
| **Record durably every version sent to a key, and refuse ranges once there are two** | Chosen. It needs no clock and no guess about where a download starts |

Whole replies are recorded too, because rclone resumes a broken one with a range, and the gateway breaks
a reply exactly when the origin changes. The record is a set of append-only files that are searched
rather than loaded.

It had two costs. Each GET and HEAD synced a file and its directory on both metadata disks: 2.5 ms for a
new object (`BenchmarkRecordNewObject`, three runs, at a load average of 83 on 32 cores), beside the
audit log's sync. And rclone with long-lived keys cannot download a large file that has changed, until
it gets new keys or uses one stream. Any rule that lets it do so also lets a paused download continue.

### Removing the syncs

A call synced even with nothing to append, because the call that had appended the record might not have
finished. Now a mutex for each shard is held until the sync ends, and a bounded cache remembers what is
durable (1eb0835). Each call still makes one `stat`, so a replaced disk gets the record again. The first use
of a file in a process syncs it and its directories, because a crashed process may have left them unsynced.
An index of all records in memory would also save the search for a new object, but has no bound.

`BenchmarkRecordVersion`, with a million records on two disks, three alternating runs on a dedicated VM:

| Request | Before | After |
|---|---|---|
| First for an object | 2.36, 2.16, 2.13 ms | 0.58, 0.63, 0.68 ms |
| Repeated | 1.14, 1.16, 1.21 ms | 0.015, 0.018, 0.021 ms |

Whole downloads of small objects showed no gain; see [ordered reads](ordered-reads.md).

## Pages without script

Server-side templates and SVG need no build step, and allow a content security policy with no script at
all. Looking at the first screenshot showed sites in order of admission, and charts that were four fifths
empty. It also showed that "link use" misses the uplink of a site whose agent is sending, because agents
have no address to poll; the page now says so.
