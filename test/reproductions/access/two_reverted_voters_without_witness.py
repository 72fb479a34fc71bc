"""G2, B27: two_reverted_voters_undo_revocation, but every store and gateway restarts too.

journal/two_reverted_voters_undo_revocation.md shows why no rule can close this case.
"""
import runpy
import sys
from pathlib import Path

sys.argv.append("--without-witness")
runpy.run_path(str(Path(__file__).with_name("two_reverted_voters_undo_revocation.py")))
