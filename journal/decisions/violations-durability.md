# Violations found in the durable tier's control plane

## `disk replace` could not be run again

**Symptom.** In the chaos campaign, `disk replace ID --timeout 4s` timed out during a fault but took
effect. Every rerun exited with code 3, "site has no disk", although commands must be repeatable.

**Cause.** The state machine kept only the ID of a removed disk, and the command needed its path.
`disk remove --config` had the same defect silently: a rerun left the path in the configuration.

**Fix.** A removed disk keeps its path, and the commands treat "removed" as a state.
`TestDisksAreAddedRemovedAndReplaced` runs each command twice.
