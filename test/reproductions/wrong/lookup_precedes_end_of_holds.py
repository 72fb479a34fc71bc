"""P69: the scenario of lookup_misses_own_hold, with `project tag --delete` in place of `project tag`."""
import runpy
import sys
from pathlib import Path

sys.argv.append("--delete-tag")
runpy.run_path(str(Path(__file__).with_name("lookup_misses_own_hold.py")))
