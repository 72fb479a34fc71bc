"""Expected: the guide's `wget -r` command downloads a guest's files. With wget 1.21 it exits 0, but saves `run%201.csv` as `run 1.csv`, and so
overwrites the file that has that name with the other's content.

Kind: wrong

Trigger: a file name has a percent escape, as names from web downloads do. With --control it has none. Needs wget.

Cause: wget decodes the local name twice, with any server, also with --no-iri or --content-disposition; the gateway's links are correct. Fix
to try: let docs/guides/guests.md download `URL/archive` instead, or end with a check of the manifest. The script takes its options from the guide.
"""
import os
import re
import subprocess
from pathlib import Path

from harness import IS_CONTROL, check_promise, hash_tree, run_reproduction, start_federation


def run_scenario() -> None:
    guide = (Path(os.environ.get("FEDSTORE_SOURCE", ".")) / "docs/guides/guests.md").read_text()
    options = re.findall(r'^wget (.*) "\$URL"', guide, re.MULTILINE)[0].split()
    with start_federation(site_count=1) as federation:
        root, output_directory = federation.write_files("survey", {"run 1.csv": b"first", "run_201.csv" if IS_CONTROL else "run%201.csv": b"second"}), federation.create_output_directory()
        for command in (
            ("publish", root, "--name", "survey"), ("project", "create", "study"), ("project", "add", "study", "survey:"),
            ("project", "tag", "study", "v1", "--allow-unprotected"),
        ):
            federation.run_command(*command, site="site01")
        guest = federation.run_json("guest", "create", "study", "--tag", "v1", "--expires", "1d", site="site01")
        subprocess.run(["wget", "-q", "--no-proxy", "--ca-certificate", guest["ca_file"], *options, guest["url"]], cwd=output_directory, check=True, timeout=60)
        actual = hash_tree(output_directory / "survey")
        wrong_paths = [path for path, digest in hash_tree(root).items() if actual.get(path) != digest]
        check_promise(not wrong_paths, f"wget exited with code 0, but {wrong_paths} are absent or have other content")


run_reproduction(run_scenario)
