# A later segment of a split ZIP file serves a profile

**Found by** an independent test of the clients (a model).

**How it showed.** `zip -s` wrote two segments, with a profile in the second. A member fetched and unpacked it.

**Cause.** The agent recognized ZIP only by a signature at the start of a file. A later segment begins within a member,
and a self-extracting file with its program.

**Fix.** While it hashes any file, the agent searches each block for ZIP headers, and examines those members, within a
limit for each block. The file's name or its end record would have missed renamed or middle segments. This also finds
the members that the sequential search skips after a truncated ZIP file within a member.

**Cost.** Hashing 1 GiB of random bytes in memory takes 0.35, 0.36 and 0.36 s of CPU time, against 0.23, 0.22 and 0.23 s
without any inspection. The members of an ordinary ZIP file are examined twice. The first version also read the file
again for each header, which was slow for many small members; the search now starts from the block in memory.

**Limits.** A member that two segments share is examined up to the end of the first. Within compressed data, and in an
unchanged file that an earlier release hashed, ZIP is still recognized only at the start.

**Tests.** `TestCredentialIsFoundInAZipMemberAtAnyOffset`,
`test/reproductions/access/later_zip_segment_serves_credential.py`.
