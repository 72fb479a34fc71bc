package system

import (
	"encoding/json"
	"maps"
	"slices"

	"pgregory.net/rapid"
)

// plan determines the choices of a run, but not the scheduling of its goroutines.
type plan struct {
	// StartsAtVersion3 delays the activation of version 4 until the action "activate".
	StartsAtVersion3 bool
	// Focus is a key of focuses, or empty.
	Focus string `json:",omitempty"`
	Steps []step
}

// step is valid in every state, so that rapid can shrink a plan without knowing the model.
type step struct {
	Action, Fault string
	// Seed selects the arguments among those that the state offers.
	Seed int
	// Position, from 1 to positionCount, fixes where the fault hits the command, and makes the second command its opposite.
	Position int `json:",omitempty"`
}

// action generates the operations of some commands.
type action struct {
	// commands are the paths in the command tree that the action covers.
	commands []string
	// weight is the relative frequency in a plan.
	weight int
	// build returns nil if the action does not apply to the state, or has no operation to run.
	build func(*world) *operation
}

var actions = map[string]action{}

func registerAction(name string, weight int, build func(*world) *operation, commands ...string) {
	actions[name] = action{commands, weight, build}
}

// drawUniform returns a value below 1<<bitCount. The integers of rapid favour small values.
func drawUniform(t *rapid.T, bitCount int) (value int) {
	for bit := range bitCount {
		if rapid.Bool().Draw(t, "bit") {
			value |= 1 << bit
		}
	}
	return value
}

// newWeightedDraw returns a function that draws keys of table. It favours a random quarter of them, so that each plan
// combines a few features many times (swarm testing).
func newWeightedDraw[V any](t *rapid.T, table map[string]V, getWeight func(V) int) func() string {
	const favouredFactor = 8
	var names []string
	for _, name := range slices.Sorted(maps.Keys(table)) {
		weight := getWeight(table[name])
		if drawUniform(t, 2) == 3 {
			weight *= favouredFactor
		}
		names = append(names, slices.Repeat([]string{name}, weight)...)
	}
	return func() string { return names[drawUniform(t, 16)%len(names)] }
}

// newPlanGenerator returns plans of about stepCount steps.
func newPlanGenerator(stepCount int) *rapid.Generator[plan] {
	return rapid.Custom(func(t *rapid.T) plan {
		drawn := plan{StartsAtVersion3: drawUniform(t, 2) == 3}
		drawAction := newWeightedDraw(t, actions, func(a action) int { return a.weight })
		drawFault := newWeightedDraw(t, faults, func(f fault) int { return f.weight })
		for range 2 * stepCount {
			// Shrinking clears these bits, which drops a step or its fault.
			isIncluded, hasFault := rapid.Bool().Draw(t, "isIncluded"), rapid.Bool().Draw(t, "hasFault")
			next := step{Action: drawAction(), Fault: drawFault(), Seed: drawUniform(t, 20)}
			if !hasFault {
				next.Fault = ""
			}
			if isIncluded {
				drawn.Steps = append(drawn.Steps, next)
			}
		}
		return drawn
	})
}

func (p plan) encodeJSON() string {
	encoded, _ := json.Marshal(p) // It has only strings and numbers.
	return string(encoded)
}

// procedureNames are the actions of operators that take long, and so share the weight of one action.
var procedureNames []string

func registerProcedure(name string, build func(*world) *operation, commands ...string) {
	procedureNames = append(procedureNames, name)
	registerAction(name, 0, func(w *world) *operation {
		w.lastProcedureID = w.allocateID()
		return build(w)
	}, commands...)
	registerAction("procedure", 4, func(w *world) *operation { return actions[chooseOne(w, procedureNames...)].build(w) })
}
