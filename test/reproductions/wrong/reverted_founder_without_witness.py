"""G2, B27: reverted_founder_forks_history, but the profile has no record of a later change.

journal/reverted_founder_forks_history.md shows why no rule can close this case.
"""
import runpy
import sys
from pathlib import Path

sys.argv.append("--without-witness")
runpy.run_path(str(Path(__file__).with_name("reverted_founder_forks_history.py")))
