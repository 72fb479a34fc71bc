# A protect waits for minutes behind other owners' stripes

**Found by** a model that read the admission queue.

**How it showed.** Three stripes of 1 GiB hold the three slots of their kind for 5 minutes at 100 Mbit/s. A fourth owner sent nothing in that time. Compactions took no slot at all.

**Cause.** Only the end of an upload, or an idle third of the link, admitted another.

**Fix.** When neither has happened for 20 s, an owner that is sending nothing gets one of three further slots. Compactions are admitted like protects.
Admitting every upload after a maximum wait would end admission exactly when a site is overloaded. So the seventh owner still waits for a stripe to end, in order of arrival.

**Test.** `TestOwnerBehindLongStripesGetsAFurtherSlot`.

**Cost.** Up to six large stripes share a link, instead of three.
