# Every owner at once

**Questions for machines, written before they were borrowed.** 2,016 agents and as many clients exceed 32 cores, and one disk holds 70 GB.

1. With 14 machines, one for each site: how long does the main job take with 14, 504 and 2,016 simultaneous owners, before and after the changes below?
2. With 252 machines, enforced links and an MTU of 1,500: where does the time of the main job and of a site's repair go at full size?
