"""P27, P30: among concurrent protects of a project, an older version never supersedes a newer one.

A file is edited to the content of another saved one, and `protect PROJECT:` reaches it only after 60,000 new files. Trigger:
meanwhile the edit is reverted, and a `protect` of that file exits with code 0. With --control, the first protect ends before.
"""
import os

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        root = federation.write_files("survey", {"z/notes": b"correct version", "z/duplicate": b"reverted edit"})
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("project", "add", "study", "survey:", site="site01")
        federation.run_command("protect", "study:", site="site01")
        backup_path = (root / "z/notes").rename(federation.data_directory / "notes.backup")
        federation.write_files("survey", {"z/notes": b"reverted edit"} | {f"a/{index}": os.urandom(2000) for index in range(60_000)})
        federation.run_command("project", "update", "study", site="site01")
        federation.inject_fault("set-link", "site01", 0 if IS_CONTROL else 40)

        def has_reservation() -> bool:
            return any(row["state"] == "reserved" for row in federation.list_rows("stripe", "list", "--reserved", site="site02", role="admin"))

        with federation.start_command("protect", "study:", site="site01") as first:
            assert wait_until(has_reservation, 60, 0.1), "the upload did not begin"
            if IS_CONTROL:
                first.wait(timeout=200)
            backup_path.rename(root / "z/notes")
            federation.run_command("project", "add", "study", "survey:z", site="site01")
            federation.run_command("protect", "study:survey/z/notes", site="site01")
            assert IS_CONTROL or first.poll() is None, "the first protect ended before the second"
            federation.inject_fault("set-link", "site01", 0)
            first.communicate(timeout=200)

        content = federation.run_command("cat", "survey:z/notes", "--snapshot", 0, site="site01").stdout
        check_promise(content == b"correct version", f"the first protect exited with code {first.returncode}, and --snapshot 0 returns {content!r}")


run_reproduction(run_scenario)
