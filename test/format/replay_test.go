package format

import (
	"bytes"
	"crypto/sha256"
	"encoding/gob"
	"flag"
	"fmt"
	"hash"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/consensus/protocol"
	"github.com/fedstore/fedstore/internal/server/core"
)

// lastReleasedVersion is the highest federation version whose log and digests are final.
const lastReleasedVersion = version.V4

var updatesDigests = flag.Bool("update-digests", false, "rewrite the digests of unreleased federation versions")

// activationPrefix precedes the pb.RaftCommand of an activation entry.
var activationPrefix = []byte{0}

// recordedLog is the committed log of one group. testdata/log-vN.zst holds a gob of a list of them,
// so field names are part of the format.
type recordedLog struct {
	// Source names the origin. Logs with the same Source share their lines in the digests.
	Source string
	Group  raftgroup.ID
	// InitialState is the pb.RaftAppliedState before Entries, and InitialPairs the machine's key space.
	InitialState []byte
	InitialPairs [][2][]byte
	Entries      []recordedEntry
}

type recordedEntry struct {
	// Entry is a pb.RaftEntry.
	Entry []byte
	// Probes are sequences of commands. Each is applied to its own copy of the state before Entry.
	Probes [][]probeCommand
}

type probeCommand struct {
	Body []byte
	// Delay advances the log time.
	Delay time.Duration
}

// replica applies the entries of one group in memory.
type replica struct {
	group             raftgroup.ID
	machine, requests *kv.Memory
	state             *pb.RaftAppliedState
	applier           *protocol.Applier
}

// effect is what one entry did.
type effect struct {
	// kind is empty if the entry has no command of the state machine.
	kind   string
	result *pb.RaftResult
	// changes has the keys of the machine whose values now differ. A deleted key has nil.
	changes map[string][]byte
}

func newApplier(group raftgroup.ID, state *pb.RaftAppliedState) *protocol.Applier {
	return protocol.NewApplier(core.NewReplicaConfig(&pb.Site{}, group, nil, nil).Machines[group], state)
}

func newReplica(t *testing.T, log *recordedLog) *replica {
	r := &replica{group: log.Group, machine: kv.NewMemory(), requests: kv.NewMemory(), state: &pb.RaftAppliedState{}}
	require.NoError(t, proto.Unmarshal(log.InitialState, r.state))
	for _, pair := range log.InitialPairs {
		require.NoError(t, r.machine.Set(pair[0], pair[1]))
	}
	r.applier = newApplier(r.group, r.state)
	return r
}

func (r *replica) cloneReplica() *replica {
	state := proto.CloneOf(r.state)
	return &replica{r.group, r.machine.Clone(), r.requests.Clone(), state, newApplier(r.group, state)}
}

// trackingWriter notes the keys that are written.
type trackingWriter struct {
	*kv.Memory
	keys []string
}

func (w *trackingWriter) Set(key, value []byte) error {
	w.keys = append(w.keys, string(key))
	return w.Memory.Set(key, value)
}

func (w *trackingWriter) Delete(key []byte) error {
	w.keys = append(w.keys, string(key))
	return w.Memory.Delete(key)
}

func (w *trackingWriter) DeleteRange(lower, upper []byte) error {
	return kv.ScanRange(w, lower, upper, func(key, _ []byte) error { return w.Delete(key) })
}

// applyEntry applies an encoded pb.RaftEntry at the next index.
func (r *replica) applyEntry(encoded []byte) (effect, error) {
	entry := &pb.RaftEntry{}
	if err := proto.Unmarshal(encoded, entry); err != nil {
		return effect{}, err
	}
	before, writer := r.machine.Clone(), &trackingWriter{Memory: r.machine}
	spaces := protocol.Spaces{Machine: writer, Requests: r.requests}
	state, outcomes, err := r.applier.Apply(spaces, []*raftpb.Entry{protocol.DecodeEntry(r.state.GetIndex()+1, entry)})
	if err != nil {
		return effect{}, err
	}
	r.state = state
	applied := effect{changes: map[string][]byte{}}
	for _, key := range writer.keys {
		oldValue, existed, _ := before.Get([]byte(key))
		if value, exists, _ := r.machine.Get([]byte(key)); existed && !exists {
			applied.changes[key] = nil
		} else if exists != existed || !bytes.Equal(value, oldValue) {
			applied.changes[key] = append([]byte{}, value...)
		}
	}
	if len(outcomes) > 0 {
		applied.kind, applied.result = getKind(decodeCommand(r.group, entry)), outcomes[0].GetResult()
	}
	return applied, nil
}

// encodeNextEntry returns the pb.RaftEntry that proposes command.
func (r *replica) encodeNextEntry(command probeCommand) []byte {
	return r.encodeEnvelope(&pb.RaftCommand{TimeNs: r.state.GetTimeNs() + int64(command.Delay), Body: command.Body})
}

// encodeEnvelope makes envelope the next command of site ID 0, which no real site has, and returns
// its pb.RaftEntry.
func (r *replica) encodeEnvelope(envelope *pb.RaftCommand) []byte {
	envelope.Group, envelope.Boot = r.group, 1
	envelope.Sequence, envelope.OldestSequence = r.state.GetIndex()+1, r.state.GetIndex()+1
	data := encodeMessage(envelope)
	if envelope.GetActivatedVersion() != 0 {
		data = slices.Concat(activationPrefix, data)
	}
	return encodeMessage(&pb.RaftEntry{Term: r.state.GetTerm(), Data: data})
}

func encodeMessage(message proto.Message) []byte {
	encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(message)
	if err != nil {
		panic(err)
	}
	return encoded
}

func newCommand(group raftgroup.ID) protoreflect.Message {
	switch group {
	case raftgroup.Access:
		return (&pb.AccessCommand{}).ProtoReflect()
	case raftgroup.Durability:
		return (&pb.DurabilityCommand{}).ProtoReflect()
	default:
		return (&pb.IndexCommand{}).ProtoReflect()
	}
}

// decodeCommand returns the state machine's command in entry, which is empty if there is none.
func decodeCommand(group raftgroup.ID, entry *pb.RaftEntry) protoreflect.Message {
	command, envelope := newCommand(group), &pb.RaftCommand{}
	data := bytes.TrimPrefix(entry.GetData(), activationPrefix)
	if entry.GetChangesMembership() || proto.Unmarshal(data, envelope) != nil {
		return command
	}
	body := envelope.GetBody()
	if envelope.GetCompressed() {
		body, _ = protocol.Decompress(nil, body)
	}
	if proto.Unmarshal(body, command.Interface()) != nil {
		return newCommand(group)
	}
	return command
}

// getSelector returns the oneof that selects the kind of a command, or nil.
func getSelector(command protoreflect.MessageDescriptor) protoreflect.OneofDescriptor {
	if command == nil || command.Oneofs().Len() == 0 || command.Oneofs().Get(0).IsSynthetic() {
		return nil
	}
	return command.Oneofs().Get(0)
}

func formatKind(field protoreflect.FieldDescriptor) string {
	return fmt.Sprintf("%s.%s", field.ContainingMessage().Name(), field.Name())
}

// getKind returns the innermost selected field of command, such as "SharingCommand.add_grant".
func getKind(command protoreflect.Message) string {
	field := command.WhichOneof(getSelector(command.Descriptor()))
	if field == nil {
		return string(command.Descriptor().Name()) + ".none"
	} else if getSelector(field.Message()) != nil {
		return getKind(command.Get(field).Message())
	}
	return formatKind(field)
}

// listKinds returns every value of getKind for a command that is not empty.
func listKinds(command protoreflect.MessageDescriptor) (kinds []string) {
	fields := getSelector(command).Fields()
	for i := range fields.Len() {
		if field := fields.Get(i); getSelector(field.Message()) != nil {
			kinds = append(kinds, listKinds(field.Message())...)
		} else {
			kinds = append(kinds, formatKind(field))
		}
	}
	return kinds
}

// digest covers the effects of the commands of one kind from one source, or their final key spaces.
type digest struct {
	hash                 hash.Hash
	count, rejectedCount int
}

type digests map[string]*digest

func (d digests) getDigest(name string) *digest {
	if d[name] == nil {
		d[name] = &digest{hash: sha256.New()}
	}
	return d[name]
}

// addEffect hashes the error code of a rejection, and not its text.
func (d digests) addEffect(source string, applied effect) {
	if applied.kind == "" && len(applied.changes) == 0 {
		return
	}
	target, code := d.getDigest(source+" "+applied.kind), applied.result.GetFailure().GetCode()
	target.count++
	if code != 0 {
		target.rejectedCount++
	}
	fmt.Fprintf(target.hash, "%t %d %x\n", applied.result == nil, code, applied.result.GetValue())
	for _, key := range slices.Sorted(maps.Keys(applied.changes)) {
		fmt.Fprintf(target.hash, "%x %t %x\n", key, applied.changes[key] == nil, applied.changes[key])
	}
}

func (d digests) formatLines() string {
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(d)) {
		line := d[name]
		fmt.Fprintf(&text, "%s count=%d rejected=%d %.16x\n", name, line.count, line.rejectedCount, line.hash.Sum(nil))
	}
	return text.String()
}

func listPairs(t *testing.T, reader kv.Reader) (pairs [][2][]byte) {
	require.NoError(t, kv.ScanRange(reader, nil, nil, func(key, value []byte) error {
		pairs = append(pairs, [2][]byte{bytes.Clone(key), append([]byte{}, value...)})
		return nil
	}))
	return pairs
}

// replayLogs returns the digests of logs, and adds the kinds of the accepted commands to acceptedKinds.
func replayLogs(t *testing.T, logs []*recordedLog, acceptedKinds map[string]bool) string {
	computed := digests{}
	applyEntry := func(source string, r *replica, entry []byte) {
		applied, err := r.applyEntry(entry)
		require.NoError(t, err, "%s, group %d", source, r.group)
		computed.addEffect(source, applied)
		if applied.result != nil && applied.result.GetFailure() == nil {
			acceptedKinds[applied.kind] = true
		}
	}
	for _, log := range logs {
		r := newReplica(t, log)
		for _, entry := range log.Entries {
			for _, probe := range entry.Probes {
				branch := r.cloneReplica()
				for _, command := range probe {
					applyEntry("probes", branch, branch.encodeNextEntry(command))
				}
			}
			applyEntry(log.Source, r, entry.Entry)
		}
		final := computed.getDigest(fmt.Sprintf("%s key-space-of-group-%d", log.Source, log.Group))
		for _, pair := range listPairs(t, r.machine) {
			final.count++
			fmt.Fprintf(final.hash, "%x %x\n", pair[0], pair[1])
		}
		// Replicas of different releases compare this value. Version 1 has none.
		if runningHash := r.state.GetRunningHash(); runningHash != 0 {
			fmt.Fprintln(final.hash, runningHash)
		}
	}
	return computed.formatLines()
}

func getLogPath(logVersion uint32, extension string) string {
	return filepath.Join("testdata", fmt.Sprintf("log-v%d.%s", logVersion, extension))
}

func readLogs(t *testing.T, logVersion uint32) (logs []*recordedLog) {
	file, err := os.Open(getLogPath(logVersion, "zst"))
	require.NoError(t, err, "run TestRecordLog with -record-log")
	defer file.Close()
	decompressor, err := zstd.NewReader(file)
	require.NoError(t, err)
	defer decompressor.Close()
	require.NoError(t, gob.NewDecoder(decompressor).Decode(&logs))
	return logs
}

// requireDigests replays the log of logVersion, and adds the kinds of its accepted commands to acceptedKinds.
func requireDigests(t *testing.T, logVersion uint32, acceptedKinds map[string]bool) {
	actual := replayLogs(t, readLogs(t, logVersion), acceptedKinds)
	advice := "tie the change of Apply to a later federation version"
	if logVersion > lastReleasedVersion {
		advice = "if the change of Apply is intended, run this test with -update-digests"
		if *updatesDigests {
			require.NoError(t, os.WriteFile(getLogPath(logVersion, "digests"), []byte(actual), 0o644))
		}
	}
	expected, err := os.ReadFile(getLogPath(logVersion, "digests"))
	require.NoError(t, err)
	if string(expected) != actual {
		expectedLines := strings.Split(string(expected), "\n")
		isExpected := func(line string) bool { return slices.Contains(expectedLines, line) }
		newLines := slices.DeleteFunc(strings.Split(actual, "\n"), isExpected)
		t.Errorf("the log of version %d gives other digests; %s. These lines are not in %s:\n%s",
			logVersion, advice, getLogPath(logVersion, "digests"), strings.Join(newLines, "\n"))
	}
}

func TestReplayGivesTheRecordedDigests(t *testing.T) {
	acceptedKinds := map[string]bool{}
	for logVersion := version.V1; logVersion <= version.Supported; logVersion++ {
		t.Run(fmt.Sprint("v", logVersion), func(t *testing.T) { requireDigests(t, logVersion, acceptedKinds) })
	}
	t.Run("every kind of command", func(t *testing.T) {
		for _, group := range []raftgroup.ID{raftgroup.Access, raftgroup.Durability, raftgroup.Durability + 1} {
			for _, kind := range listKinds(newCommand(group).Descriptor()) {
				assert.True(t, acceptedKinds[kind], "no log has an accepted %s; run TestRecordLog with -record-log", kind)
			}
		}
	})
}
