# 8,192 unmatched operands end a list

**Found by** an independent test of the clients (a model). cbb6760 has it too.

**How it showed.** `project remove --files-from` exited 3, as for any unmatched line, if none of the first 8,192 lines
matched. A later file was neither removed nor named, and members still read it. `project add` skipped its later operands too.

**Cause.** A request without a match fails as a whole, and the client stopped at any error.

**Fix.** The client reports such a request as a range of operands, and continues. If another error ends a list at its first
request, the message says that the other operands were not tried.

**Tests.** `TestRequestWithoutAMatchDoesNotEndAListOfOperands`, and the script `unmatched_batch_skips_later_operands`.
