"""GNU tar, run without root rights, extracts every file of a guest's archive.
Kind: other
Trigger: a read-only directory raw beside a file raw.md. With --control the file is notes.md. Needs GNU tar.
Cause: internal/server/gateway/web/archive.go, writeArchive: it writes raw/, raw.md, raw/a.csv, and tar applies a directory's mode at the first member outside it.
"""
import os
import ssl
import subprocess
import tempfile
import urllib.request
from typing import Any
from pathlib import Path

from harness import IS_CONTROL, check_promise, hash_tree, run_reproduction, start_federation

NOBODY_ID = 65534


def run_scenario() -> None:
    files = {"raw/a.csv": b"1\n", "raw/b.csv": b"2\n", "notes.md" if IS_CONTROL else "raw.md": b"Do not edit.\n"}
    with start_federation(site_count=1) as federation, tempfile.TemporaryDirectory() as output_directory:
        root = federation.write_files("survey", files)
        (root / "raw").chmod(0o555)
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("project", "add", "study", "survey:", site="site01")
        federation.run_command("project", "tag", "study", "v1", "--allow-unprotected", site="site01")
        guest = federation.run_json("guest", "create", "study", "--tag", "v1", "--expires", "1d", site="site01")
        context = ssl.create_default_context(cafile=guest["ca_file"])
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context))
        archive = opener.open(guest["url"].rstrip("/") + "/archive", timeout=60).read()
        (root / "raw").chmod(0o755)
        os.chmod(output_directory, 0o777)
        identity: dict[str, Any] = {"user": NOBODY_ID, "group": NOBODY_ID, "extra_groups": []} if os.geteuid() == 0 else {}
        result = subprocess.run(["tar", "-xzf", "-"], input=archive, cwd=output_directory, capture_output=True, **identity)
        missing_paths = sorted(hash_tree(root).items() - hash_tree(Path(output_directory, "study-v1", "survey")).items())
        check_promise(result.returncode == 0 and not missing_paths, f"tar exited with code {result.returncode} and omitted "
                      f"{[path for path, _ in missing_paths]}: {result.stderr[:100]!r}")


run_reproduction(run_scenario)
