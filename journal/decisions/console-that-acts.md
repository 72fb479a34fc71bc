# A console that acts

A model's trial of 6960906 in Chromium found that a researcher could not share, search or download a directory without a terminal.

## The archive is tar in gzip framing

| Option | Outcome (reasoned) |
|---|---|
| zip | Its central directory needs memory for every entry, and a collection has up to 50 million |
| Plain tar | A file that ends between two entries looks complete |
| tar in gzip, stored blocks | Constant memory, and the trailer marks the end. Chosen. `TestFailedArchiveLooksIncomplete` runs GNU tar on three kinds of failure |

Opening each file by itself would cost a linearizable read, an audit record and a round trip to the origin per file. `Engine.ReadTree` instead runs
the fetch's own jobs on batches of 8 MiB, eight at a time, from the gateway's shared read-ahead memory. Larger files are range reads.

A project has a version number, but a collection's index does not, and a slow browser reads its pages hours apart. So the directory is listed twice: once
before the reply, and once as it is sent. If the hashes of the two listings differ, the trailer is not sent. The first listing also finds withdrawn
files and offline origins while an error page is still possible. It costs the time to the first byte.

The first version panicked on the entries of parent directories, which only a fetch lists and which the client took for files.

## A form is a command that began when its page was shown

A command line retries a stale call with a later read index, because its user still waits. A browser repeats a POST at any time. So the
gateway takes the read indexes before it reads the page's state, puts them and a command ID into each form, and submits them as a received
command, which is never retried when stale. The token is signed with the session's secret, which also makes it the guard against cross-site requests,
beside `Sec-Fetch-Site` and `SameSite`.

Creating a project and adding files are two calls, and the creation itself follows the form's read index. The addition therefore takes new
indexes, and runs only if a linearizable read then shows a project that has never had an item. Wrong guess: that creating an existing
name fails. It succeeds for the owner, so the first version reported success and added nothing. A project's ID is the log index of its creation, which tells a
repetition from a name that was taken before.

## Sign-in stores no refresh token

`login` stores one, with which the user's agents renew. The code flow gets an offline token only after a consent prompt, and a token of the
browser's session would replace a better one. State, nonce and PKCE verifier derive from one cookie, so a stranger makes the gateway store nothing.
The tests use Glewlwyd, the one OpenID Connect server that was tried, with a small page in place of its login application.

## Pages without script

- A search reads its whole subtree, so its page is streamed: the head at once, each match when found, and a last line that says whether it is complete.
- The core lists only forwards. "Previous page" comes from a trail of up to 1 KiB in the URL.
- Browsers change line feeds and invalid UTF-8 in form fields, so paths are percent-encoded within them.
- A reload resets the keyboard focus, so the Sites page reloads only on request.

## A million files

| Change | Effect, on a saturated machine |
|---|---|
| The core filters a search | A match at the end of a million saved files arrives after 0.4 to 0.7 s, instead of 5.3 to 9.4 s |
| A page waits 500 ms for totals, and the count then continues alone, so that the core caches it | The first page takes 0.56 s instead of the whole count |
| Only one such count of a name runs | Before, each view of a cold collection started another, up to 16, and all pages took 1 to 8 s. Now none exceeds 0.8 s |
| The listing with totals is not linearizable, since the page's own listing just was | The top directory takes 0.06 s instead of 0.16 s |
