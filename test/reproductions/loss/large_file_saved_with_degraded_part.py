"""B20, B18, P2: from the time that a file is saved, it survives the loss of any two sites.

One file needs two stripes. A site that holds a group of the first is destroyed after that stripe commits, and `status`
shows the stripe as degraded before the file is saved. With --control, the site is destroyed before `protect` starts.
A refusal of `protect` is accepted.
"""
import os
from typing import Any

from harness import IS_CONTROL, check_promise, hash_tree, run_reproduction, start_federation, wait_until

FILE_SIZE = 1300 << 20


def run_scenario() -> None:
    with start_federation(site_count=10, get_site_settings=lambda number: "disk_count = 10") as federation:
        def get_status() -> Any:
            return federation.run_json("status", site="site02", role="admin")

        def list_committed_stripes() -> list[Any]:
            return [row for row in federation.list_rows("stripe", "list", site="site02", role="admin") if row["state"] == "committed"]

        def list_holders() -> list[str]:
            return sorted({fragment["site"] for fragment in list_committed_stripes()[0]["fragments"]} - {"site01", "site02"})

        root = federation.write_files("survey", {"large": os.urandom(FILE_SIZE)})
        federation.run_command("publish", root, "--name", "survey", site="site01")
        first_site = "site10"
        if IS_CONTROL:
            federation.inject_fault("destroy", first_site)
        federation.inject_fault("set-link", "site01", 400)
        with federation.start_command("protect", "survey:", site="site01") as protect:
            if not IS_CONTROL:
                assert wait_until(list_committed_stripes, 180)
                first_site = list_holders()[-1]
                federation.inject_fault("destroy", first_site)
                federation.inject_fault("set-link", "site01", 50)
                assert wait_until(lambda: get_status()["stripes"]["degraded"], 60)
                assert not federation.list_rows("ls", "survey:", site="site01")[0]["durable"], "the file was saved too early"
                federation.inject_fault("set-link", "site01", 1000)
            output = b"".join(protect.communicate(timeout=300))
        if protect.returncode:
            assert not IS_CONTROL, output
            print(output)
            return
        margins = get_status()["stripes"]["by_margin"]
        lost_sites = [site for site in list_holders() if site != first_site][-2:]
        for site in lost_sites:
            federation.inject_fault("destroy", site)
        federation.inject_fault("set-link", "site01", 1000)
        output_directory = federation.create_output_directory()
        result = federation.run_command("fetch", "survey:", output_directory, "--source", "durable", "--timeout", "20s", site="site01", check=False)
        check_promise(
            hash_tree(output_directory) == hash_tree(root),
            f"protect printed {output[-200:]!r} with by_margin {margins}; after the loss of {lost_sites}, "
            f"fetch exited with code {result.returncode}: {result.stderr[-300:]!r}",
        )


run_reproduction(run_scenario)
