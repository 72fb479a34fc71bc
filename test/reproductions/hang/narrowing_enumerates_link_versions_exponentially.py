"""P45, P159: a narrowing of a few small files ends.

Trigger: 14 links of the path led to one another, differently in each of six snapshots. With --control they never change.
The command is killed after 30 s, since the agent's memory grows meanwhile.
"""
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until


def get_site_settings(number: int) -> str:
    return f"disk_count = 4\nregions = {['valley'] + ['north'] * (number <= 4) + ['east'] * (number >= 3)}"


def run_scenario() -> None:
    with start_federation(site_count=6, get_site_settings=get_site_settings) as federation:
        root = federation.write_files("survey", {"p/file": b"content"})
        federation.run_command("publish", root, "--name", "survey", site="site01")
        for offset in [1] * 6 if IS_CONTROL else range(1, 7):
            for index in range(14):
                (root / f"p/link{index}").unlink(missing_ok=True)
                (root / f"p/link{index}").symlink_to("file" if index in (0, 1, 7) else f"link{(index + offset) % 14}")
            federation.run_command("protect", "survey:", site="site01")

        with federation.start_command("protect", "survey:p", "--region", "north", site="site01") as protect:
            has_ended = wait_until(lambda: protect.poll() is not None, 30)
            protect.kill()

        check_promise(has_ended, "the narrowing of one file and 14 links was still running after 30 s")
        assert protect.returncode == 0


run_reproduction(run_scenario)
