// Package system compares a whole federation with a model of every mutating command, under faults and in
// virtual time. See docs/testing/model-test.md.
package system

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// These are environment variables, so that the process of each federation inherits them.
const (
	seedsVariable     = "FEDSTORE_MODEL_SEEDS"
	stepCountVariable = "FEDSTORE_MODEL_STEPS"
	planVariable      = "FEDSTORE_MODEL_PLAN"
	searchVariable    = "FEDSTORE_MODEL_SEARCH"
)

func getStepCount(t *testing.T) int {
	stepCount, err := strconv.Atoi(cmp.Or(os.Getenv(stepCountVariable), "60"))
	require.NoError(t, err, stepCountVariable)
	return stepCount
}

// runSeeds runs a subtest for each seed of seedsVariable, or of defaultSeeds.
func runSeeds(t *testing.T, defaultSeeds string, newPlan func(seed int) plan) {
	t.Parallel()
	var firstSeed, lastSeed int
	_, err := fmt.Sscanf(cmp.Or(os.Getenv(seedsVariable), defaultSeeds), "%d-%d", &firstSeed, &lastSeed)
	require.NoError(t, err, "%s must be FIRST-LAST", seedsVariable)
	for seed := firstSeed; seed <= lastSeed; seed++ {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			runPlan(t, newPlan(seed))
		})
	}
}

func TestSeededPlans(t *testing.T) {
	runSeeds(t, "1-6", func(seed int) plan { return newPlanGenerator(getStepCount(t)).Example(seed) })
}

func TestFocusedPlans(t *testing.T) {
	t.Parallel()
	for name := range focuses {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, "1-1", func(seed int) plan { return newFocusedPlan(name, seed) })
		})
	}
}

// TestReplayPlan runs the plan that a failure has printed.
func TestReplayPlan(t *testing.T) {
	if os.Getenv(planVariable) == "" {
		t.Skip(planVariable, "is not set")
	}
	var replayed plan
	require.NoError(t, json.Unmarshal([]byte(os.Getenv(planVariable)), &replayed))
	runPlan(t, replayed)
}

// TestSearchPlans draws new plans, and shrinks one that fails. It takes the -rapid flags.
func TestSearchPlans(t *testing.T) {
	if os.Getenv(searchVariable) == "" {
		t.Skip(searchVariable, "is not set")
	}
	generator := newPlanGenerator(getStepCount(t))
	rapid.Check(t, func(t *rapid.T) {
		replay := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^TestReplayPlan$")
		replay.Env = append(os.Environ(), planVariable+"="+generator.Draw(t, "plan").encodeJSON())
		output, err := replay.CombinedOutput()
		require.NoError(t, err, "%s", output)
	})
}
