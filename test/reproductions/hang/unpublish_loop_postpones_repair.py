"""P9, P146: a site that is declared lost is rebuilt at once, also while one link between two other sites is cut.

The link between the leaders of access and durability is cut, and a third site is destroyed and declared lost.
Trigger: a user runs `unpublish` and `publish` every 2 s. With --control, the user runs only `publish`.
"""
import os
import threading
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

MAX_RESTART_COUNT = 4
REPAIR_TIMEOUT_SECONDS = 60


def run_scenario() -> None:
    with start_federation(site_count=9, get_site_settings=lambda number: "disk_count = 3") as federation:
        def list_leaders() -> list[str]:
            return [group["leader"] for group in federation.run_json("core", "status", site="site01", role="admin")["groups"][:2]]

        federation.run_command("publish", federation.write_files("data", {"a": os.urandom(100_000)}), "--name", "data", site="site01")
        federation.run_command("protect", "data:", site="site01")
        for _ in range(MAX_RESTART_COUNT):
            time.sleep(12)  # The leaders are rebalanced after a start.
            leaders = list_leaders()
            if leaders[0] != leaders[1]:
                break
            federation.inject_fault("kill", f"{leaders[0]}-core")
            time.sleep(3)
            federation.inject_fault("start", f"{leaders[0]}-core")
        else:
            raise RuntimeError(f"{leaders[0]} leads both access and durability")

        def list_group_sites(site: str) -> set[str]:
            return {fragment["site"] for stripe in federation.list_rows("stripe", "list", site=site, role="admin") for fragment in stripe["fragments"]}

        lost_site = max(list_group_sites("site01") - set(leaders))
        user_site = min(set(federation.sites) - {lost_site, *leaders})
        root, is_stopped = federation.write_files("scratch", {"a": b"a"}), threading.Event()

        def repeat_publication() -> None:
            while not is_stopped.is_set():
                federation.run_command("publish", root, "--name", "scratch", site=user_site, check=False)
                if not IS_CONTROL:
                    federation.run_command("unpublish", "scratch", site=user_site, check=False)
                is_stopped.wait(2)

        thread = threading.Thread(target=repeat_publication)
        thread.start()
        try:
            federation.inject_fault("partition", leaders[0], "--from", leaders[1])
            federation.inject_fault("destroy", lost_site)
            assert wait_until(lambda: federation.run_command(
                "site", "declare-lost", lost_site, site=user_site, role="admin", check=False).returncode == 0, 60, 2)
            start_time = time.monotonic()
            is_repaired = wait_until(lambda: lost_site not in list_group_sites(user_site), REPAIR_TIMEOUT_SECONDS, 2)
            stripes = federation.run_json("status", site=user_site, role="admin")["stripes"]
            print(f"is_repaired={is_repaired} after {time.monotonic() - start_time:.0f} s; stripes: {stripes}")
        finally:
            is_stopped.set()
            thread.join()
        is_repaired_later = wait_until(lambda: lost_site not in list_group_sites(user_site), 30, 2)
        check_promise(
            is_repaired,
            f"{REPAIR_TIMEOUT_SECONDS} s after declare-lost, {lost_site} still has its group and status shows {stripes}; "
            f"repaired within 30 s of the loop's end: {is_repaired_later}")


run_reproduction(run_scenario)
