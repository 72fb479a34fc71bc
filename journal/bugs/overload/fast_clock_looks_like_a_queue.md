# A receiver's clock that runs 200 ppm fast cuts a session to 7% of a lossy link

**Found by** a review of the assumptions about other systems (a model), in the package's virtual-time model. NTP slews the monotonic clock by up to 500 ppm.

**How it showed.** A session got 7 of 100 Mbit/s for as long as the two clocks' rates differed.

**Cause.** The controller took the one-way delay above its minimum of 20 to 30 s for a queue. At 200 ppm that is 4 to 6 ms, and its target is 2.5 ms.

**Fix.** The queue is at most the round trip's excess over its own minimum, in which the clocks' offset cancels.

**Test.** `TestClockDriftIsNoQueue`, up to 83,333 ppm. No two machines with such clocks were run.

**Cost.** A session that starts behind a queue in the reverse direction underestimates its own once that one drains.
While the reverse direction has a queue, drift can still count up to that queue's length.
