"""The exit codes of docs/reference/commands.md: an unavailable service is retried until --timeout, and then gives code 4. While
the identity provider answers 503, as behind a load balancer in maintenance, `login` and `agent enroll` fail at once with code 1.

Kind: wrong

Trigger: the provider answers 503. With --control it refuses connections, and both commands exit 4.

Cause: wrapError in internal/server/gateway/oidc.go takes every failure but a *url.Error for a misconfiguration. Fix to try: make statuses
429 and 5xx errcode.Unavailable.
"""

from _sign_in import Provider, enable_sign_in
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(site_count=1) as federation:
        provider, directory = Provider(), federation.create_output_directory()
        site_file = enable_sign_in(federation, "site01", provider)
        federation.run_command("--profile", directory / "profile", "login", "--site-file", site_file)
        provider.failure_status = 503
        if IS_CONTROL:
            provider.shutdown()
            provider.server_close()
        commands = {
            "login": ["--profile", directory / "other", "login", "--site-file", site_file],
            "agent enroll": [
                "--profile", directory / "profile", "agent", "enroll", "--config", directory / "agent.toml", "--state-dir", directory / "state",
                "--publish-root", federation.data_directory,
            ],
        }
        exit_codes = {name: federation.run_command(*command, "--timeout", "3s", check=False).returncode for name, command in commands.items()}
        check_promise(set(exit_codes.values()) == {4}, f"the exit codes are {exit_codes}, expected 4")


run_reproduction(run_scenario)
