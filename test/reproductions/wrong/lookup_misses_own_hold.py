"""P69: a profile's lookups show the effect of its own `project tag` on `delete_after`.

Only a pruned snapshot has the pinned version. The link between the owner's site and the leader of `durability` stalls.
`project tag` exits with code 0 through another core, and `ls` at the owner's core still says that the copy will be deleted.

With --control the link does not stall.
"""
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(site_count=8) as federation:
        def list_leaders() -> list[str]:
            time.sleep(12)  # The leaders are rebalanced after a start.
            return [group["leader"] for group in federation.run_json("core", "status", site="site01", role="admin")["groups"]]

        while (leaders := list_leaders())[0] == leaders[1]:
            federation.inject_fault("kill", f"{leaders[0]}-core")
            time.sleep(3)
            federation.inject_fault("start", f"{leaders[0]}-core")
        site = next(name for name in federation.sites if name not in leaders)
        federation.run_command("publish", federation.write_files("survey", {"a": b"first"}), "--name", "survey", site=site)
        federation.run_command("protect", "survey:", site=site)
        federation.run_command("project", "create", "study", site=site)
        federation.run_command("project", "add", "study", "survey:a", site=site)
        federation.write_files("survey", {"a": b"second"})
        federation.run_command("protect", "survey:", site=site)
        federation.run_command("snapshot", "prune", "survey", "--keep-last", 1, site=site)
        time.sleep(1)

        if not IS_CONTROL:
            federation.inject_fault("partition", site, "--from", leaders[1])
        command = ["project", "tag", "study", "one"]
        federation.run_command(*command, site=site)
        listed = federation.run_json("stat", "study:survey/a", site=site).get("delete_after")
        federation.inject_fault("heal")
        time.sleep(8)
        actual = federation.run_json("stat", "study:survey/a", site=site).get("delete_after")
        assert not actual, f"delete_after is {actual} after the link has recovered"
        check_promise(listed == actual, f"`{' '.join(command)}` exited with code 0, but delete_after was {listed}, expected {actual}")


run_reproduction(run_scenario)
