"""B20, P2: when `protect PROJECT:` exits 0, the files that it reports as saved survive the loss of any two sites.

Trigger: a site is destroyed after the command's first stripe commits, and `status` shows that before the command ends.
With --control, the site is destroyed before the command starts. A refusal of `protect` is accepted.
"""
import os
from typing import Any

from harness import IS_CONTROL, check_promise, hash_tree, run_reproduction, start_federation, wait_until


def run_scenario() -> None:
    with start_federation(site_count=9) as federation:
        def list_committed_stripes() -> list[Any]:
            return [row for row in federation.list_rows("stripe", "list", site="site02", role="admin") if row["state"] == "committed"]

        def list_holders() -> list[str]:
            return sorted({fragment["site"] for fragment in list_committed_stripes()[0]["fragments"]} - {"site01", "site02"})

        federation.run_command("project", "create", "study", site="site01")
        for name, size in (("first", 1_000_000), ("second", 60_000_000)):
            federation.run_command("publish", federation.write_files(name, {"a": os.urandom(size)}), "--name", name, site="site01")
            federation.run_command("project", "add", "study", f"{name}:", site="site01")
        first_site = "site09"
        if IS_CONTROL:
            federation.inject_fault("destroy", first_site)
        else:
            federation.inject_fault("set-link", "site01", 10)
        with federation.start_command("protect", "study:", site="site01") as protect:
            try:
                if not IS_CONTROL:
                    assert wait_until(list_committed_stripes, 90)
                    first_site = list_holders()[-1]
                    federation.inject_fault("destroy", first_site)
                    assert wait_until(lambda: federation.run_json("status", site="site02", role="admin")["stripes"]["degraded"], 60)
                    assert protect.poll() != 0, "protect succeeded before the site was marked down"
                    federation.inject_fault("set-link", "site01", 1000)
                output = b"".join(protect.communicate(timeout=300))
            finally:
                protect.kill()
        if protect.returncode:
            assert not IS_CONTROL, output
            print(output)
            return
        lost_sites = [site for site in list_holders() if site != first_site][-2:]
        for site in lost_sites:
            federation.inject_fault("destroy", site)
        output_directory = federation.create_output_directory()
        result = federation.run_command("fetch", "study:", output_directory, "--source", "durable", "--timeout", "25s", site="site01", check=False)
        check_promise(
            hash_tree(output_directory) == hash_tree(federation.data_directory),
            f"protect printed {output[-120:]!r}; after the loss of {lost_sites}, fetch exited with code {result.returncode}: {result.stderr[-150:]!r}")


run_reproduction(run_scenario)
