package check

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/fedstore/fedstore/internal/dev/chaos/history"
)

const (
	// searchTimeout bounds the search of one register. Reaching it is a violation, not a pass.
	searchTimeout = 2 * time.Minute
	excerptLength = 12
)

// writeOrder says how long a write without an acknowledgement may still take effect.
type writeOrder int

const (
	// unordered: at any later time.
	unordered writeOrder = iota
	// fencedByClear: the same, but an acknowledged write of "" cancels pending writes of other values.
	fencedByClear
	// fencedByWrite: the same, but every acknowledged write cancels all pending ones.
	fencedByWrite
	// sequential: only before every write that was issued after it.
	sequential
)

type operationType int

const (
	readOperation operationType = iota
	writeOperation
	pendingWriteOperation
)

type registerOperation struct {
	operationType operationType
	value         string
	event         history.Event
}

// registerState holds unacknowledged writes as pending values, which take effect when a read first
// returns them. That admits the same histories as writes that never return, with far fewer orders
// to search.
type registerState struct {
	value   string
	pending []string
}

func (s registerState) applyOperation(operation registerOperation, order writeOrder) (registerState, bool) {
	switch operation.operationType {
	case pendingWriteOperation:
		s.pending = append(slices.Clone(s.pending), operation.value)
		if order != sequential {
			slices.Sort(s.pending)
		}
	case writeOperation:
		s.value = operation.value
		if order == sequential || order == fencedByWrite {
			s.pending = nil
		} else if order == fencedByClear && operation.value == "" {
			s.pending = slices.DeleteFunc(slices.Clone(s.pending), func(value string) bool { return value != "" })
		}
	case readOperation:
		if s.value == operation.value {
			break
		}
		index := slices.Index(s.pending, operation.value)
		if index < 0 {
			return s, false
		}
		s.value = operation.value
		if order == sequential {
			s.pending = s.pending[index+1:]
		} else {
			s.pending = slices.Delete(slices.Clone(s.pending), index, index+1)
		}
	}
	return s, true
}

// registerSet holds the operations of independent registers, whose initial value is "".
type registerSet map[string][]registerOperation

func (r registerSet) addRead(key, value string, event history.Event) {
	r[key] = append(r[key], registerOperation{readOperation, value, event})
}

// addWrite adds a write, which is pending unless the outcome of event is OK.
func (r registerSet) addWrite(key, value string, event history.Event) {
	operation := registerOperation{pendingWriteOperation, value, event}
	if event.Outcome == history.OK {
		operation.operationType = writeOperation
	}
	r[key] = append(r[key], operation)
}

func (r registerSet) checkLinearizability(order writeOrder) []Violation {
	model := porcupine.Model{
		Init: func() any { return registerState{} },
		Step: func(state, input, _ any) (bool, any) {
			next, isLegal := state.(registerState).applyOperation(input.(registerOperation), order)
			return isLegal, next
		},
		Equal: func(a, b any) bool {
			first, second := a.(registerState), b.(registerState)
			return first.value == second.value && slices.Equal(first.pending, second.pending)
		},
	}
	var violations []Violation
	for _, key := range slices.Sorted(maps.Keys(r)) {
		var operations []porcupine.Operation
		for _, operation := range r[key] {
			operations = append(operations, porcupine.Operation{Input: operation, Call: int64(operation.event.Start), Return: int64(operation.event.End)})
		}
		switch porcupine.CheckOperationsTimeout(model, operations, searchTimeout) {
		case porcupine.Unknown:
			violations = append(violations, newViolation(nil, "%s: no linearization of %d operations found in %s", key, len(operations), searchTimeout))
		case porcupine.Illegal:
			_, information := porcupine.CheckOperationsVerbose(model, operations, searchTimeout)
			violations = append(violations, describeIllegalRead(key, r[key], information.PartialLinearizations()[0]))
		}
	}
	return violations
}

// describeIllegalRead names the earliest read outside the longest partial linearization, with the
// writes and the last reads before it.
func describeIllegalRead(key string, operations []registerOperation, linearizations [][]int) Violation {
	var longest []int
	for _, linearization := range linearizations {
		if len(linearization) > len(longest) {
			longest = linearization
		}
	}
	var illegal *registerOperation
	for index := range operations {
		if operation := &operations[index]; !slices.Contains(longest, index) && (illegal == nil || operation.event.End < illegal.event.End) {
			illegal = operation
		}
	}
	var earlier []history.Event
	previousValue := "\x00"
	for _, operation := range operations {
		if operation.event.Start <= illegal.event.End && (operation.operationType != readOperation || operation.value != previousValue) {
			operation.event.Detail += " value=" + operation.value[:min(12, len(operation.value))]
			earlier = append(earlier, operation.event)
		}
		previousValue = operation.value
	}
	slices.SortStableFunc(earlier, func(a, b history.Event) int { return cmp.Compare(a.Start, b.Start) })
	excerpt := append(earlier[max(0, len(earlier)-excerptLength):], illegal.event)
	return newViolation(excerpt, "%s is not linearizable: the last event observed %q", key, illegal.value)
}
