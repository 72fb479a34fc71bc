"""usage: generate.py DIRECTORY LARGE_MIB SMALL_COUNT

Writes random files to DIRECTORY/large and DIRECTORY/small, in the shapes of `fedstore bench turnaround`.
"""

import math
import os
import random
import sys


def write_file(path: str, size: int) -> None:
    os.makedirs(os.path.dirname(path), exist_ok=True)
    with open(path, "wb") as file:
        file.write(os.urandom(size))


directory, large_mib, small_count = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
for index in range(16):
    write_file(f"{directory}/large/volume{index:03}.dat", (large_mib << 20) // 16)
for index in range(small_count):
    size = int(random.lognormvariate(math.log(8192), 1))
    write_file(f"{directory}/small/run{index // 100:05}/sample{index:07}.dat", size)
