"""B20, B21, P2: a file that is saved after the loss of a key share survives the loss of two sites.

Trigger: with threshold + 2 key holders, the gateway of one stops without closing its connections, and never returns.
Its core keeps running, and `protect` starts at once. With --control, it starts 25 s later. A refusal is accepted.
"""
import os
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until


def get_site_settings(number: int) -> str:
    return f"disk_count = 4\nregions = {['valley'] + ['north'] * (number <= 4)}"


def run_scenario() -> None:
    with start_federation(get_site_settings=get_site_settings) as federation:
        def count_key_holders() -> int:
            return len(federation.run_json("status", site="site01", role="admin")["key_holders"])

        content = os.urandom(100_000)
        root = federation.write_files("survey", {"a": content})
        federation.run_command("publish", root, "--name", "survey", "--region", "north", site="site01")
        for site in ("site06", "site07"):  # The threshold of seven sites is 3.
            federation.inject_fault("kill", f"{site}-gateway")
        if not wait_until(lambda: count_key_holders() == 5, 60):
            raise RuntimeError(f"status shows {count_key_holders()} key holders, expected 5")
        federation.inject_fault("pause", "site05-gateway")
        time.sleep(25 if IS_CONTROL else 0)
        protect = federation.run_command("protect", "survey:", "--timeout", "12s", site="site01", check=False)
        if protect.returncode == 4:
            return
        if protect.returncode:
            raise RuntimeError(f"protect exited with code {protect.returncode}: {protect.stderr!r}")
        for site in ("site03", "site04"):
            federation.inject_fault("destroy", site)
        result = federation.run_command("cat", "survey:a", "--source", "durable", "--timeout", "25s", site="site01", check=False)
        check_promise(
            result.stdout == content,
            f"protect exited with code 0; after two site losses, cat exited with code {result.returncode}: {result.stderr[:280]!r}")


run_reproduction(run_scenario)
