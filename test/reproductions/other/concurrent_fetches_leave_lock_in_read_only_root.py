"""P49, P54: concurrent fetches into one directory give a correct result.

The collection's root has mode 0555, and file modes apply to the clients. Six fetches run at once, up to 60 times.
With --control the root has mode 0755. The result depends on timing.
"""
import os

from harness import IS_CONTROL, check_promise, drop_permission_overrides, hash_tree, run_reproduction, start_federation


def run_scenario() -> None:
    drop_permission_overrides()
    with start_federation(site_count=5) as federation:
        contents = [os.urandom(size) for size in (10, 5000, 600_000)]
        root = federation.write_files("survey", {f"run{index % 5}/file{index}": contents[index % 3] for index in range(30)})
        root.chmod(0o755 if IS_CONTROL else 0o555)
        federation.run_command("publish", root, "--name", "survey", site="site01")
        expected_hashes = hash_tree(root)
        for round_index in range(60):
            output_directory = federation.work_directory / f"output{round_index}"
            processes = [federation.start_command("fetch", "survey:", output_directory, site="site01") for _ in range(6)]
            messages = [process.communicate(timeout=120)[1] for process in processes]
            check_promise(not any(process.returncode for process in processes), f"round {round_index}: a fetch failed: {messages}")
            differences = dict(hash_tree(output_directory).items() ^ expected_hashes.items())
            check_promise(not differences, f"round {round_index}: every fetch exited 0, but these paths differ: {sorted(differences)}")


run_reproduction(run_scenario)
