package system

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
)

// state is the model: the value of each fact. An absent fact has the value "".
type state map[fact]string

// fact is one variable of the model. Its kind defines the other fields.
type fact struct{ kind, name, path, detail string }

const (
	// unknown is the value of a fact that the specification, or the outcome of a fault, leaves open. As the value
	// of a fact with only a kind and a name, it also applies to the absent facts of that kind and name.
	unknown = "?"
	isSet   = "yes"
)

func (s state) setValue(key fact, value string) {
	if s[key] = value; value == "" {
		delete(s, key)
	}
}

// listFacts returns the facts of kind in a fixed order.
func (s state) listFacts(kind string) []fact {
	keys := slices.DeleteFunc(slices.Collect(maps.Keys(s)), func(key fact) bool { return key.kind != kind })
	slices.SortFunc(keys, func(a, b fact) int {
		return cmp.Or(cmp.Compare(a.name, b.name), cmp.Compare(a.path, b.path), cmp.Compare(a.detail, b.detail))
	})
	return keys
}

func (s state) allowsValue(key fact, value string) bool {
	expected, found := s[key]
	return expected == value || expected == unknown || !found && s[fact{kind: key.kind, name: key.name}] == unknown
}

// verdict is what the model requires of a command's exit code. The highest of several applies.
type verdict int

const (
	// mustSucceed is enforced only in a step without a fault.
	mustSucceed verdict = iota
	mayFail
	mustFail
)

func mayFailIf(condition bool) verdict {
	if condition {
		return mayFail
	}
	return mustSucceed
}

// requireValue returns mustFail unless key has one of values.
func (s state) requireValue(key fact, values ...string) verdict {
	if s[key] != unknown && !slices.Contains(values, s[key]) {
		return mustFail
	}
	return mayFailIf(s[key] == unknown)
}

// applyOrder returns the states that operations can leave if they take effect in that order. One that has failed may
// have had no effect. The result is empty if one has succeeded that must fail.
func applyOrder(initial state, operations []*operation) []state {
	candidates := []state{initial}
	for _, current := range operations {
		var next []state
		for _, before := range candidates {
			if after := maps.Clone(before); current.apply == nil || current.apply(after) != mustFail {
				after.endGuests()
				after.endSnapshotGrants()
				next = append(next, after)
			}
			if current.result.ExitCode != 0 {
				next = append(next, before)
			}
		}
		candidates = next
	}
	return candidates
}

// mergeStates makes each fact unknown on which candidates differ.
func mergeStates(candidates []state) state {
	merged := state{}
	for _, candidate := range candidates {
		for key, value := range candidate {
			if merged[key] = value; slices.ContainsFunc(candidates, func(other state) bool { return other[key] != value }) {
				merged[key] = unknown
			}
		}
	}
	return merged
}

// observation is the part of the state that the federation reports.
type observation struct {
	values state
	// scopes has each kind and name of which all facts were observed.
	scopes map[fact]bool
}

func (o observation) addScope(kind, name string) { o.scopes[fact{kind: kind, name: name}] = true }

func (o observation) addValue(key fact, value string) {
	o.addScope(key.kind, key.name)
	o.values.setValue(key, value)
}

// reconcileStates returns the next state, and the observed facts that no candidate allows. Facts are compared
// one by one, because a command that fails may have a part of its effect.
func reconcileStates(candidates []state, observed observation) (next state, violations []string) {
	next = mergeStates(candidates)
	maps.Copy(next, observed.values)
	for key := range next {
		if !observed.scopes[fact{kind: key.kind, name: key.name}] {
			continue
		}
		actual := observed.values[key]
		next.setValue(key, actual)
		if !slices.ContainsFunc(candidates, func(candidate state) bool { return candidate.allowsValue(key, actual) }) {
			var expected []string
			for _, candidate := range candidates {
				expected = append(expected, candidate[key])
			}
			violations = append(violations, fmt.Sprintf("%v is %q, expected one of %q", key, actual, expected))
		}
	}
	slices.Sort(violations)
	return next, violations
}
