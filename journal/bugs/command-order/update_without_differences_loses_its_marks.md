# A `project update` without differences ends before its marks are committed

**How it showed.** `TestCommandOrder` failed once under load: a late `RemoveItems` was accepted after a `project update`.
A late update or addition could pass in the same way, and share a version that the owner had taken back.

**Cause.** A call that proposes nothing commits its marks after its handler has returned. The handler of
`StreamUpdateItems` has sent the result by then, and the client cancels the call when it has the result. The marks
were lost if that cancellation came first, and the client never saw their rejection.

**Fix.** The handlers of the three project streams call `commandorder.CompleteCall` before they send the result. The
fix is in the core, so it also covers clients of 6960906. The clients of the other ordered streams read to the end.

**Cost.** Such an update waits for one commit in `access`.

**Tests.** `TestCommandOrder` delivers a late `StreamUpdateItems`, which must fail before it sends a result.
