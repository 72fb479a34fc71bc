package system

import (
	"slices"
	"testing"
)

// The seeded plans rarely delete a frozen project.
func TestFrozenProjectIsDeletedOnlyWithAllowFrozen(t *testing.T) {
	t.Parallel()
	const maxAttemptCount = 20
	runWorld(t, false, func(w *world) {
		w.createInitialData()
		isFrozen := func(project string) bool { return w.state[newFact(kindFrozen, project)] == isSet }
		for seed := 0; !slices.ContainsFunc(projects, isFrozen); seed++ {
			w.requireThat(seed < maxAttemptCount, "no freeze has succeeded")
			w.runStep(step{Action: "project freeze", Seed: seed})
		}
		project := projects[slices.IndexFunc(projects, isFrozen)]
		for _, allowsFrozen := range []bool{false, true} {
			deletion := w.newProjectDelete(w.getOwner(project), project, allowsFrozen)
			w.runOperation(deletion, "")
			w.requireThat((deletion.result.ExitCode == 0) == allowsFrozen, "%v exits with code %d", deletion.arguments, deletion.result.ExitCode)
		}
	})
}
