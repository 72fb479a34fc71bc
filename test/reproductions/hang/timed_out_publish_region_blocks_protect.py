"""P156, G1, docs/commands.md: a `publish --region` that timed out has no effect after a later one has succeeded.

A collection without stripes is in region north. The link between its owner's site and the leader of `durability` stalls,
and `publish --region south` gives up with exit code 4. The site's core crashes, and `publish --region north` exits with
code 0 through another core. When the link recovers, the abandoned proposal must not restrict the collection to south.

With --control the link does not stall, so both commands take effect in order.
"""
import os
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

MAX_ATTEMPT_COUNT = 3


def get_site_settings(number: int) -> str:
    return f"disk_count = 4\nregions = {['valley', 'north' if number <= 4 else 'south']}"


def run_scenario() -> None:
    with start_federation(site_count=8, get_site_settings=get_site_settings) as federation:
        def are_all_sites_up() -> bool:
            return all(site["state"] == "up" for site in federation.run_json("status", site="site01", role="admin")["sites"])

        for attempt_index in range(MAX_ATTEMPT_COUNT):  # The delayed proposal does not arrive in every attempt.
            time.sleep(12)  # The leaders are rebalanced after a start.
            leaders = [group["leader"] for group in federation.run_json("core", "status", site="site01", role="admin")["groups"]]
            site, name = next(site for site in federation.sites if site not in leaders), f"survey{attempt_index}"
            publication = ("publish", federation.write_files(name, {"a": os.urandom(100_000)}), "--name", name, "--region")
            federation.run_command(*publication, "north", site=site)
            time.sleep(3)

            if not IS_CONTROL:
                federation.inject_fault("partition", site, "--from", leaders[1])
            abandoned = federation.run_command(*publication, "south", "--timeout", "2s", site=site, check=False)
            federation.inject_fault("kill", f"{site}-core")
            federation.run_command(*publication, "north", site=site)
            federation.inject_fault("heal")
            time.sleep(2)
            federation.inject_fault("start", f"{site}-core")
            time.sleep(5)
            assert wait_until(are_all_sites_up, 60), f"{site} is not up again"

            result = federation.run_command("protect", f"{name}:", site=site, check=False)
            if result.returncode:
                repetition = federation.run_command(*publication, "north", site=site, check=False)
                retry = federation.run_command("protect", f"{name}:", site=site, check=False)
                print(f"another `publish --region north` exited with code {repetition.returncode}, and then protect with {retry.returncode}")
            check_promise(
                result.returncode == 0,
                f"`publish --region south` exited with code {abandoned.returncode}, and then `publish --region north` with code 0, "
                f"but protect exited with code {result.returncode} in attempt {attempt_index + 1}: {result.stderr!r}",
            )


run_reproduction(run_scenario)
