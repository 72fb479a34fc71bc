package format

import (
	"bytes"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/fedstore/fedstore/internal/base/pb"
)

const (
	attemptsPerEntry = 3000
	// The simulated logs are long and alike, so each gets fewer attempts.
	attemptsPerSimulatedEntry = 100
	maxProbeLength            = 4
)

var (
	probeDelays = []time.Duration{time.Minute, 2 * time.Hour, 100 * 24 * time.Hour, 101 * 365 * 24 * time.Hour}
	siteName    = regexp.MustCompile(`site[0-9]{2}`)
	// variableText matches the parts of an error message that vary within one rule.
	variableText = regexp.MustCompile(`"(\\.|[^"])*"|\[.*\]|\S*[0-9@]\S*`)
)

// probeOrigin is a state from which a probe can continue.
type probeOrigin struct {
	entryIndex int
	commands   []probeCommand
	replica    *replica
	// kind is that of the last of commands.
	kind string
}

var probePercent = flag.Int("probe-percent", 100, "share of the mutations that -record-log tries")

// addProbes applies mutations of each log's commands at random positions, and keeps those with a new
// signature or, under -coverpkg, a new statement. They are stored, because the mutations depend on the
// schema, which later versions extend.
func addProbes(t *testing.T, logs []*recordedLog) {
	signatures, random := map[string]bool{}, rand.New(rand.NewPCG(1, 0))
	var coverage float64
	for _, log := range logs {
		var origins []probeOrigin
		var commands []protoreflect.Message
		mutator := &mutator{random: random, values: map[string][]protoreflect.Value{}}
		r := newReplica(t, log)
		for entryIndex, recorded := range log.Entries {
			entry := &pb.RaftEntry{}
			require.NoError(t, proto.Unmarshal(recorded.Entry, entry))
			if command := decodeCommand(log.Group, entry); proto.Size(command.Interface()) > 0 {
				mutator.collectValues(command)
				commands = append(commands, command)
				origins = append(origins, probeOrigin{entryIndex: entryIndex, replica: r.cloneReplica()})
			}
			_, err := r.applyEntry(recorded.Entry)
			require.NoError(t, err)
		}
		attemptCount := attemptsPerEntry * len(commands)
		if log.Source == "simulation" {
			attemptCount = attemptsPerSimulatedEntry * len(commands)
		}
		for range attemptCount * *probePercent / 100 {
			// Most attempts mutate the command that was logged in that state.
			commandIndex := random.IntN(len(commands))
			origin := origins[commandIndex]
			if random.IntN(2) == 0 {
				origin = origins[random.IntN(len(origins))]
			}
			command := proto.Clone(commands[commandIndex].Interface()).ProtoReflect()
			if random.IntN(3) == 0 {
				mutator.replaceSiteName(command)
			}
			var mutatedField protoreflect.FullName
			for range random.IntN(3) {
				mutatedField = mutator.mutateMessage(command)
			}
			next := probeCommand{Body: encodeMessage(command.Interface())}
			if random.IntN(8) == 0 && origin.commands == nil {
				next.Delay = probeDelays[random.IntN(len(probeDelays))]
			}
			branch := origin.replica.cloneReplica()
			applied, err := applyProbeCommand(branch, next)
			if err != nil {
				// The command would stop a core, so no proposer may write it.
				if signature := variableText.ReplaceAllString(err.Error(), ""); !signatures[signature] {
					signatures[signature] = true
					t.Logf("discarded a %s: %v", getKind(command), err)
				}
				continue
			}
			previousCoverage := coverage
			coverage = testing.Coverage()
			isNew := coverage > previousCoverage
			pathSignature := origin.kind + getSignature(applied)
			for _, signature := range []string{pathSignature, getFieldSignature(applied, mutatedField)} {
				isNew = isNew || !signatures[signature]
				signatures[signature] = true
			}
			if !isNew {
				continue
			}
			probe, entry := append(slices.Clone(origin.commands), next), &log.Entries[origin.entryIndex]
			entry.Probes = append(entry.Probes, probe)
			if len(applied.changes) > 0 && len(probe) < maxProbeLength {
				origins = append(origins, probeOrigin{origin.entryIndex, probe, branch, applied.kind})
			}
		}
	}
}

// applyProbeCommand returns a panic as an error.
func applyProbeCommand(r *replica, command probeCommand) (_ effect, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("panic: %v", cause)
		}
	}()
	return r.applyEntry(r.encodeNextEntry(command))
}

// getSignature approximates the path that a command took: its rejection, or the tables that it changed.
func getSignature(applied effect) string {
	tables := map[string]bool{}
	for key, value := range applied.changes {
		tables[fmt.Sprintf("%.2q %t", key, value == nil)] = true
	}
	message := variableText.ReplaceAllString(applied.result.GetFailure().GetMessage(), "")
	return fmt.Sprint(applied.kind, message, slices.Sorted(maps.Keys(tables)))
}

// getFieldSignature keeps an accepted and a rejected mutation of each field.
func getFieldSignature(applied effect, field protoreflect.FullName) string {
	return fmt.Sprint(applied.kind, field, applied.result.GetFailure().GetCode(), len(applied.changes) > 0)
}

// mutator changes fields of commands, mostly to values that occur in the same log.
type mutator struct {
	random *rand.Rand
	// values holds each scalar under both of getValueKeys.
	values map[string][]protoreflect.Value
}

// getValueKeys returns a key for fields of the same name and type, and one for those of the same type.
func getValueKeys(field protoreflect.FieldDescriptor) []string {
	return []string{fmt.Sprint(field.Kind(), " ", field.Name()), field.Kind().String()}
}

func (m *mutator) collectValues(message protoreflect.Message) {
	fields := message.Descriptor().Fields()
	for i := range fields.Len() {
		field := fields.Get(i)
		collect := func(value protoreflect.Value) {
			if field.Message() != nil {
				m.collectValues(value.Message())
				return
			}
			for _, key := range getValueKeys(field) {
				m.values[key] = append(m.values[key], value)
			}
		}
		if field.IsList() {
			for list, j := message.Get(field).List(), 0; j < list.Len(); j++ {
				collect(list.Get(j))
			}
		} else if message.Has(field) && !field.IsMap() {
			collect(message.Get(field))
		}
	}
}

// replaceSiteName gives the first site that command names the name of another, in every field.
func (m *mutator) replaceSiteName(command protoreflect.Message) {
	encoded := encodeMessage(command.Interface())
	if name := siteName.Find(encoded); name != nil {
		// Names have the same length, so the encoding stays valid.
		encoded = bytes.ReplaceAll(encoded, name, fmt.Appendf(nil, "site%02d", 1+m.random.IntN(8)))
		if err := proto.Unmarshal(encoded, command.Interface()); err != nil {
			panic(err)
		}
	}
}

// mutateMessage changes one field at any depth, and returns its name.
func (m *mutator) mutateMessage(message protoreflect.Message) protoreflect.FullName {
	fields := message.Descriptor().Fields()
	if fields.Len() == 0 {
		return ""
	}
	field := fields.Get(m.random.IntN(fields.Len()))
	if oneof := field.ContainingOneof(); oneof != nil && message.WhichOneof(oneof) != nil && m.random.IntN(8) > 0 {
		field = message.WhichOneof(oneof)
	}
	switch {
	case field.IsMap() || m.random.IntN(12) == 0:
		message.Clear(field)
	case field.IsList():
		return m.mutateList(field, message.Mutable(field).List())
	case field.Message() == nil:
		message.Set(field, m.drawScalar(field, message.Get(field)))
	case message.Has(field):
		return m.mutateMessage(message.Mutable(field).Message())
	default:
		m.fillMessage(message.Mutable(field).Message())
	}
	return field.FullName()
}

func (m *mutator) mutateList(field protoreflect.FieldDescriptor, list protoreflect.List) protoreflect.FullName {
	index, choice := m.random.IntN(max(1, list.Len())), m.random.IntN(12)
	switch {
	case list.Len() == 0 || choice == 0:
		if field.Message() != nil {
			m.fillMessage(list.AppendMutable().Message())
		} else {
			list.Append(m.drawScalar(field, list.NewElement()))
		}
	case choice == 1:
		list.Set(index, list.Get(list.Len()-1))
		list.Truncate(list.Len() - 1)
	case choice == 2:
		list.Append(list.Get(index))
	case choice == 3:
		list.Set(index, list.Get(m.random.IntN(list.Len())))
	case field.Message() != nil:
		return m.mutateMessage(list.Get(index).Message())
	default:
		list.Set(index, m.drawScalar(field, list.Get(index)))
	}
	return field.FullName()
}

// fillMessage sets most fields of an empty message.
func (m *mutator) fillMessage(message protoreflect.Message) {
	for range 2 * message.Descriptor().Fields().Len() {
		m.mutateMessage(message)
	}
}

// drawScalar returns a value from the log, or one near previous or at a limit of the type.
func (m *mutator) drawScalar(field protoreflect.FieldDescriptor, previous protoreflect.Value) protoreflect.Value {
	if field.Enum() != nil {
		return protoreflect.ValueOfEnum(protoreflect.EnumNumber(m.random.IntN(field.Enum().Values().Len())))
	}
	for _, key := range getValueKeys(field) {
		if values := m.values[key]; len(values) > 0 && m.random.IntN(2) == 0 {
			return values[m.random.IntN(len(values))]
		}
	}
	choice := m.random.IntN(6)
	drawInteger := func(value, limit uint64) uint64 {
		return []uint64{value + 1, value - 1, 2 * value, m.random.Uint64N(32), 1 << m.random.IntN(63), limit}[choice]
	}
	switch value := previous.Interface().(type) {
	case bool:
		return protoreflect.ValueOf(!value)
	case uint32:
		return protoreflect.ValueOf(uint32(drawInteger(uint64(value), math.MaxUint32)))
	case uint64:
		return protoreflect.ValueOf(drawInteger(value, math.MaxUint64))
	case int64:
		return protoreflect.ValueOf(int64(drawInteger(uint64(value), math.MaxInt64)))
	case string:
		return protoreflect.ValueOf([]string{"", "admin", "unknown", "Not Valid", value + "x", "x" + value}[choice])
	case []byte:
		if len(value) == 0 || choice < 2 {
			size := []int{1, 32, 4096}[m.random.IntN(3)]
			return protoreflect.ValueOf(slices.Repeat([]byte{byte(m.random.Uint32())}, size))
		}
		index, changed := m.random.IntN(len(value)), slices.Clone(value)
		if choice == 2 {
			return protoreflect.ValueOf(changed[:index])
		}
		changed[index] ^= 1 << m.random.IntN(8)
		return protoreflect.ValueOf(changed)
	default:
		return previous
	}
}
