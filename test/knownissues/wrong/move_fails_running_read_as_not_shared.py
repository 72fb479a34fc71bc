"""Expected: code 3 means denied or not found. A reader whose grant, path and hash are
all unchanged gets code 3, '"survey" does not exist or is not shared', in the middle of a `cat`, although the new agent serves the file. A
script or a Go client takes that for a revocation, and does not retry. (If the former agent is stopped, a running `fetch` instead retries
that agent until its timeout, and exits 4.) This is the lead on refreshListing in leads.md.

Kind: wrong

Trigger: the owner runs `publish --move` to another agent during the read of a file without a durable copy. With --control the owner only
enrols that agent.

Cause: refreshListing in internal/fetch/job.go replaces a file's entry, but keeps its collection, and so its agent, and Version.collection
(read.go) never changes. The former agent passes on the core's refusal. Fix to try: take the page's collection, and clear originErr if its
agent differs.
"""
import os
import time

from _sign_in import serve_node
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

FILE_SIZE = 400 << 20  # beyond the read-ahead


def run_scenario() -> None:
    with start_federation(site_count=2) as federation:
        root, directory = federation.write_files("survey", {"large": os.urandom(FILE_SIZE)}), federation.create_output_directory()
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("grant", "survey", "researcher@site02", site="site01")
        federation.run_command(
            "agent", "enroll", "--name", "second", "--config", directory / "agent.toml", "--state-dir", directory / "state",
            "--publish-root", federation.data_directory, site="site01",
        )
        with serve_node(federation, "agent", directory / "agent.toml"), federation.start_command("cat", "survey:large", site="site02") as reader:
            assert reader.stdout and reader.stderr
            size = len(reader.stdout.read(1 << 20))
            time.sleep(1)
            if not IS_CONTROL:
                federation.run_command("publish", root, "--name", "survey", "--move", site="site01")
            size += len(reader.stdout.read())
            message = reader.stderr.read().decode().strip()
            federation.run_command("cat", "survey:large", "--length", 1, site="site02")
            check_promise(reader.wait() == 0 and size == FILE_SIZE, f"cat exited with code {reader.returncode} after {size} bytes: {message}")


run_reproduction(run_scenario)
