"""P156, P159: an `unpublish` does not fail the `publish` of another collection.

No fault is needed. One job repeats `publish` of a collection that nobody else changes. Another, of the same agent, repeatedly
unpublishes a scratch collection during a `project update` that scans it. The first job must never fail.

With --control the scratch collection is unpublished after that update has ended.
"""
import random
import threading
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

DURATION_SECONDS = 25


def run_scenario() -> None:
    with start_federation(settings="round_trip_ms = 40") as federation:
        federation.run_command("project", "create", "study", site="site01")
        deadline = time.monotonic() + DURATION_SECONDS
        failures: list[str] = []

        def repeat_publish(name: str) -> None:
            while time.monotonic() < deadline and not failures:
                root = federation.write_files(name, {"data": b"%d" % time.monotonic_ns()})
                result = federation.run_command("publish", root, "--name", name, site="site01", check=False)
                if result.returncode:
                    failures.append(f"publish of {name} exited with code {result.returncode}: {result.stderr[-120:]!r}")

        publishers = [threading.Thread(target=repeat_publish, args=(f"survey{index}",)) for index in range(6)]
        for publisher in publishers:
            publisher.start()
        unpublish_count = 0
        while time.monotonic() < deadline and not failures:
            publish = ("publish", federation.write_files("scratch", {"data": b"0"}), "--name", "scratch")
            federation.run_command(*publish, site="site01", check=False)
            federation.run_command("project", "add", "study", "scratch:", site="site01", check=False)
            with federation.start_command("project", "update", "study", site="site01") as process:
                if IS_CONTROL:
                    process.wait(timeout=60)
                time.sleep(random.uniform(0, 0.15))
                federation.run_command("unpublish", "scratch", site="site01")
                _, errors = process.communicate(timeout=60)
                if process.returncode:
                    failures.append(f"project update exited with code {process.returncode}: {errors[-120:]!r}")
            unpublish_count += 1
        for publisher in publishers:
            publisher.join()
        check_promise(not failures, f"after {unpublish_count} unpublishes: {failures[:1]}")


run_reproduction(run_scenario)
