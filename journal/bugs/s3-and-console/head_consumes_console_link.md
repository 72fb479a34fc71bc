# A HEAD request uses up a sign-in link

**Found by** an independent test of the console (a model).

**How it showed.** After a HEAD request, as link checkers send it, the link was refused.

**Cause.** A GET route also matches HEAD, and the handler took the token.

**Fix.** HEAD only looks the token up.

**Test.** `TestConsoleAnswers/HEAD_keeps_a_link`.
