"""P120: a profile that reaches no core at its cached addresses says how to give it a new one.

Trigger: the only core that an idle profile knows moves. With --control it keeps its address.
"""
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(1) as federation:
        host = federation.sites["site01"]["host"]
        if not IS_CONTROL:
            federation.inject_fault("kill", "site01-core")
            config_path = federation.get_site_directory("site01") / "config" / "core.toml"
            config_path.write_text(config_path.read_text().replace(f"{host}:7400", f"{host}:7500"))
            federation.inject_fault("start", "site01-core")
            federation.run_command("site", "set", "site01", "--core-address", f"{host}:7500", site="site01", role="admin")
        result = federation.run_command("ls", "--timeout", "10s", site="site01", check=False)
        check_promise(result.returncode == 0 or b"FEDSTORE_CORE_ADDRESSES" in result.stderr, f"ls printed {result.stderr!r}")


run_reproduction(run_scenario)
