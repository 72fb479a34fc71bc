# At a server's memory limit, one unread stream or one failed connection halts a whole session

**Found by** an independent test of multipath sessions.

**Trigger.** load. A server is at one of its memory limits, which other peers can cause. A session has a stream whose reader
pauses, or loses a data connection.

**Expected.** The other streams continue, and the lost frames are sent again.

**Got.** No stream of the session received a byte. By the code, the server ended the session after a minute.

**Cause.** The server stopped reading a connection at a frame that it had no memory for. The frames that readers needed were
behind such frames: those of other streams, and those that were sent again.

**Fix.** The server always reads. It discards a frame that is over 256 KiB ahead of its reader, says so before the
acknowledgement, and lowers the stream's credit. The client keeps such frames until the credit permits them.

**Test.** `TestUnreadStreamBlocksNoOtherWhileMemoryIsExhausted` and `TestSessionSurvivesFailedDataSubflowsWhileMemoryIsExhausted`,
which fail without the fix, and `TestRefusedFramesArriveDespiteReorderingAndFailures`.
