# A UTF-16 token without a byte order mark is refused without the cause

**Found by** an independent test of the clients (a model).

**How it showed.** The error did not name the encoding.

**Cause.** The NUL bytes reached the parser of tokens.

**Fix.** A token file with NUL bytes is refused with advice to save it as UTF-8.

**Test.** `TestInvalidInputIsRefusedWithItsCause`.
