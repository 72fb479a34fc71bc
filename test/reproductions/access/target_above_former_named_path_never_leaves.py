"""P73, guide: a target that was not added by name leaves with its last link, also from tags.

Trigger: the target was once a directory, of which one file was added by name. With --control that file is not added.
"""

import shutil

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(site_count=2) as federation:
        root = federation.write_files("survey", {"table.parquet/schema": b"schema", "notes": b"notes"})
        (root / "latest").symlink_to("table.parquet")
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("grant", "study", "researcher@site02", site="site01")
        if not IS_CONTROL:
            federation.run_command("project", "add", "study", "survey:table.parquet/schema", site="site01")
        shutil.rmtree(root / "table.parquet")
        (root / "table.parquet").write_bytes(b"all rows")
        federation.run_command("project", "add", "study", "survey:latest", "--links", "content", site="site01")
        federation.run_command("project", "tag", "study", "first", "--allow-unprotected", site="site01")
        federation.run_command("project", "remove", "study", "survey/latest", site="site01")
        flag_lists: list[list[str]] = [[], ["--tag", "first"]]
        outputs = [
            federation.run_command("cat", "study:survey/table.parquet", *flags, site="site02", check=False).stdout
            for flags in flag_lists
        ]
        check_promise(not any(outputs), f"after the link's removal, a member read {outputs} from the project and its tag")


run_reproduction(run_scenario)
