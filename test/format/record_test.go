package format

import (
	"bytes"
	"encoding/gob"
	"flag"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/consensus/protocol"
	"github.com/fedstore/fedstore/internal/consensus/raftstore"
	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/state/access/keyepoch"
	"github.com/fedstore/fedstore/internal/state/access/membership"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/simulation"
)

const (
	simulationSeedCount = 10
	simulationStepCount = 1500
)

var recordsLog = flag.Bool("record-log", false, "record the log of the unreleased federation version")

// TestRecordLog records the logs of real processes, and adds what they seldom write: the logs of the
// durability simulation, a history after a restore, an activation, and probes.
func TestRecordLog(t *testing.T) {
	if !*recordsLog {
		t.Skip("-record-log is not set")
	}
	require.Greater(t, version.Supported, lastReleasedVersion, "the log of a released federation version is final")
	topology := newScenarioTopology()
	topology.RepairGracePeriod = "10s"
	federation := simtest.Start(t, topology)
	waitForStatus(t, federation, status.isActivated)
	createCollections(t, federation, func(int) {})
	createProjects(t, federation)
	replaceSite(t, federation)
	runMoveCommands(t, federation)
	runGroupCommands(t, federation)
	runJobCommands(t, federation)
	runOtherCommands(t, federation)
	terminateNode(t, federation, "core")
	require.NoError(t, federation.Stop(t.Context()))

	logs, finalStates := readReplicaLogs(t, getStateDirectories(t, federation, "core"))
	logs = append(logs, createRestoredLog(t, logs[raftgroup.Access], finalStates[raftgroup.Access]))
	logs = append(logs, createSuspensionLog(t, finalStates[raftgroup.Access]))
	logs = append(logs, createAdoptionLog(t, finalStates[raftgroup.Durability]))
	logs = append(logs, createSnapshotLog(t, finalStates[raftgroup.Durability]))
	logs = append(logs, createProjectMarkLogs(t, finalStates[raftgroup.Access], finalStates[raftgroup.Durability])...)
	logs = append(logs, createLinkTargetLog(t, finalStates[raftgroup.GetIndexID(0)]))
	logs = append(logs, createReleaseLog(t, finalStates[raftgroup.Durability]))
	logs = append(logs, createCopyRangeLog(t, finalStates[raftgroup.Durability]))
	logs = append(logs, createNarrowingLog(t, finalStates[raftgroup.Durability]))
	logs = append(logs, createCompactionLog(t, finalStates[raftgroup.Durability]))
	logs = append(logs, createStorageLog(t, finalStates[raftgroup.Durability]))
	for seed := range uint64(simulationSeedCount) {
		logs = append(logs, createSimulatedLog(t, seed, finalStates[raftgroup.Durability]))
	}
	for _, previous := range readLogs(t, version.Supported-1)[:raftgroup.Durability+2] {
		logs = append(logs, createUpgradeLog(t, previous))
	}
	addProbes(t, logs)

	var encoded bytes.Buffer
	require.NoError(t, gob.NewEncoder(&encoded).Encode(logs))
	compressor, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBestCompression))
	require.NoError(t, err)
	compressed := compressor.EncodeAll(encoded.Bytes(), nil)
	require.NoError(t, os.WriteFile(getLogPath(version.Supported, "zst"), compressed, 0o644))
	lines := replayLogs(t, logs, map[string]bool{})
	require.NoError(t, os.WriteFile(getLogPath(version.Supported, "digests"), []byte(lines), 0o644))
}

// runOtherCommands proposes the kinds of commands that the fixture has no use for.
func runOtherCommands(t *testing.T, federation *simtest.Federation) {
	const joiningSite = "site07"
	runAsOwner := func(arguments ...string) { federation.RunAsUser(t, ownerSite, arguments...) }
	publishFiles(t, federation, "data", map[string][]byte{"changing": fileVersions[0]})
	runAsOwner("project", "tag", "study", "v1", "--allow-unprotected")
	publishFiles(t, federation, "data", map[string][]byte{"dropped": fileVersions[0]})
	runAsOwner("project", "update", "study")
	require.NoError(t, os.Remove(filepath.Join(federation.PublishRoot, "data", "dropped")))
	runAsOwner("project", "update", "study")
	runAsOwner("project", "tag", "study", "v2", "--allow-unprotected")
	runAsOwner("project", "remove", "study", "data/changing", "--tag", "v1")
	runAsOwner("project", "add", "paper", "cited:", "--confirm-withheld")
	runAsOwner("project", "remove", "paper", "cited/a")
	runAsOwner("project", "tag", "study", "v1", "--delete")
	runAsOwner("protect", "study:")
	runAsOwner("unprotect", "released:", "--undo")
	runAsOwner("unprotect", "released:")
	federation.RequireExit(t, 3, federation.GetUserProfile(ownerSite), "unprotect", "held:")
	runAsOwner("project", "remove", "study", "data/notes") // Tag v2 holds it.
	runAsOwner("unprotect", "data:notes")
	runAsOwner("protect", "data:", "--retain-until", holdDate)
	runAsOwner("unpublish", "cached")
	root := filepath.Join(federation.PublishRoot, "cached")
	runAsOwner("publish", root, "--name", "cached", "--exclude", "unread", "--region", "valley")
	federation.RunAsUser(t, readerSite, "publish", root, "--name", "other")
	runAsOwner("grant", "study", sim.GetUser(revokedSite), "--role", "manager")
	federation.RequireExit(t, 3, federation.GetUserProfile(revokedSite), "project", "remove", "study", "data/empty")
	runAsOwner("transfer", "paper", sim.GetUser(readerSite))
	runAsOwner("transfer", "released", sim.GetUser(readerSite))

	federation.RunAsUser(t, expiredSite, "project", "create", "orphan")
	federation.RunAsAdmin(t, expiredSite, "user", "disable", "researcher")
	federation.RequireExit(t, 3, federation.GetAdminProfile(ownerSite), "transfer", "orphan", sim.GetUser(ownerSite))
	federation.RunAsAdmin(t, readerSite, "transfer", "orphan", sim.GetUser(ownerSite))
	federation.RunAsAdmin(t, expiredSite, "user", "enable", "researcher")

	federation.RequireExit(t, 4, federation.GetAdminProfile(readerSite),
		"node", "select", "store", "store", "absent", "--timeout", "1s")
	federation.RunAsAdmin(t, readerSite, "site", "set", readerSite, "--pledge", "50GiB", "--repair-mbit", "500",
		"--pause", "scrub", "--for", "1h", "--rebalancing-rate", "8MiB")
	for _, site := range []string{revokedSite, expiredSite} {
		federation.RunAsAdmin(t, site, "site", "away", site, "--for", "1h")
	}
	federation.RequireExit(t, 1, federation.GetAdminProfile(readerSite), "site", "away", readerSite, "--for", "1h")
	for _, site := range []string{revokedSite, expiredSite} {
		federation.RunAsAdmin(t, site, "site", "resume", site)
	}
	require.NoError(t, federation.AddSite(t.Context(), newSiteTopology(joiningSite)))
	waitForKeyShare(t, federation, joiningSite)
	federation.RunAsAdmin(t, lostSite, "site", "resume", lostSite)
	require.NoError(t, federation.KillTarget(t.Context(), revokedSite))
	waitForStatus(t, federation, func(s status) bool {
		return s.getSiteState(revokedSite) == "lost" && s.getSiteState(lostSite) == "lost"
	})
	require.NoError(t, federation.StartTarget(t.Context(), revokedSite))
	waitForKeyShare(t, federation, revokedSite)
	federation.RunAsAdmin(t, expiredSite, "site", "leave", expiredSite, "--timeout", simtest.Timeout.String())

	fragment := listStripes(t, federation)[0].Fragments[0]
	require.NoError(t, federation.WipeDisk(fragment.Site, fragment.Disk))
	waitForExit(t, federation, 0, federation.GetAdminProfile(ownerSite), "fsck")
	federation.RunAsAdmin(t, fragment.Site, "disk", "replace", fragment.Disk)
	waitForStatus(t, federation, status.isHealthy)
	approveChanges(t, federation)
}

// approveChanges requires that lostSite is lost, and that expiredSite has left.
func approveChanges(t *testing.T, federation *simtest.Federation) {
	federation.RunAsAdmin(t, readerSite, "site", "revoke-node", "store", "stolen", "--allow-unknown")
	authority, err := identity.NewAuthority(lostSite)
	require.NoError(t, err)
	for _, change := range []membership.Change{
		{Site: expiredSite, Kind: membership.ChangeReturn},
		{Site: lostSite, Kind: membership.ChangeAuthority, Certificate: authority.GetCertificate().Raw},
		{Site: expiredSite, Kind: membership.ChangeExpulsion},
	} {
		for _, approver := range []string{ownerSite, readerSite, revokedSite} {
			federation.RunAsAdmin(t, approver, "site", "approve", change.FormatRequestID())
		}
	}
	// The save waits for the new key.
	publishFiles(t, federation, "data", map[string][]byte{"after-expulsion": fileVersions[0]})
	waitForExit(t, federation, 0, federation.GetUserProfile(ownerSite), "protect", "data:after-expulsion")
}

// readReplicaLogs returns the logs of the founder's stopped core, and their applied states, by group.
// It requires that each log replays to the key space that the core has stored.
func readReplicaLogs(t *testing.T, directories []string) (logs []*recordedLog, states []*pb.RaftAppliedState) {
	store, err := raftstore.Open(raftstore.Options{
		FS: vfs.Default, Directories: directories, SiteID: 1, CacheBytes: 64 << 20, Logger: slog.Default(),
		Abort: func(cause error) { panic(cause) },
	})
	require.NoError(t, err)
	defer func() { require.NoError(t, store.Close()) }()
	registry, err := membership.GetRegistry(store.GetReader(raftgroup.Access))
	require.NoError(t, err)
	for group := range raftgroup.Durability + 1 + registry.GetIndexShardCount() {
		log := createEmptyLog(t, group, store.RaftID, registry)
		r := newReplica(t, log)
		stored, err := store.LoadGroup(group)
		require.NoError(t, err)
		entries, err := store.ReadEntries(group, r.state.GetIndex()+1, stored.Applied.GetIndex()+1, math.MaxUint64)
		require.NoError(t, err)
		for _, entry := range entries {
			appendEntry(t, log, r, encodeMessage(protocol.EncodeEntry(entry)))
		}
		require.Equal(t, listPairs(t, store.GetReader(group)), listPairs(t, r.machine), "group %d", group)
		logs, states = append(logs, log), append(states, r.state)
	}
	return logs, states
}

// createEmptyLog repeats consensus.Bootstrap for the founder of registry, whose settings have not changed.
func createEmptyLog(t *testing.T, group raftgroup.ID, raftID uint64, registry *pb.SiteRegistry) *recordedLog {
	founding := proto.CloneOf(registry)
	founding.Sites = founding.Sites[:1]
	state, machine := protocol.MakeInitialState(raftID, founding.Sites[0].GetStateSinceNs()), kv.NewMemory()
	if group == raftgroup.Access {
		state.Index++
		creation := &pb.MembershipCommand{Command: &pb.MembershipCommand_CreateFederation{CreateFederation: founding}}
		entry := kv.LogEntry{Index: state.GetIndex(), TimeNanos: state.GetTimeNs(), Version: version.Supported}
		_, err := membership.Apply(machine, entry, creation)
		require.NoError(t, err)
	}
	return &recordedLog{
		Source: "processes", Group: group, InitialState: encodeMessage(state), InitialPairs: listPairs(t, machine),
	}
}

// appendEntry adds an encoded pb.RaftEntry to log, and applies it to r.
func appendEntry(t *testing.T, log *recordedLog, r *replica, entry []byte) effect {
	log.Entries = append(log.Entries, recordedEntry{Entry: entry})
	applied, err := r.applyEntry(entry)
	require.NoError(t, err)
	return applied
}

// createRestoredLog restores the access group as of its first key epoch, and adopts its last epoch.
func createRestoredLog(t *testing.T, access *recordedLog, finalState *pb.RaftAppliedState) *recordedLog {
	var backup *kv.Memory
	var lastEpoch *pb.KeyEpoch
	r := newReplica(t, access)
	for _, entry := range access.Entries {
		_, err := r.applyEntry(entry.Entry)
		require.NoError(t, err)
		state, err := keyepoch.GetState(r.machine)
		require.NoError(t, err)
		if lastEpoch = state.GetCurrent(); lastEpoch.GetEpoch() != 0 && backup == nil {
			backup = r.machine.Clone()
		}
	}
	require.NoError(t, keyepoch.PrepareRestore(backup, kv.LogEntry{Index: finalState.GetIndex()}))
	log := &recordedLog{
		Source: "restore", Group: raftgroup.Access,
		InitialState: encodeMessage(finalState), InitialPairs: listPairs(t, backup),
	}
	adoption := &pb.KeyCommand{Site: ownerSite, Step: &pb.KeyCommand_Adopt{Adopt: lastEpoch}}
	body := encodeMessage(&pb.AccessCommand{Command: &pb.AccessCommand_Key{Key: adoption}})
	r = newReplica(t, log)
	appendEntry(t, log, r, r.encodeNextEntry(probeCommand{Body: body}))
	return log
}

// createUpgradeLog activates version.Supported at the end of a log of the previous version. A new
// federation starts at that version, so its processes log no activation.
func createUpgradeLog(t *testing.T, previous *recordedLog) *recordedLog {
	r := newReplica(t, previous)
	for _, entry := range previous.Entries {
		_, err := r.applyEntry(entry.Entry)
		require.NoError(t, err)
	}
	// No machine reads these keys. They make the digest of the state take several entries.
	for i := range byte(5) {
		require.NoError(t, r.machine.Set([]byte{0xff, i}, make([]byte, 1<<20)))
	}
	log := &recordedLog{
		Source: "upgrade", Group: r.group, InitialState: encodeMessage(r.state), InitialPairs: listPairs(t, r.machine),
	}
	activation := &pb.RaftCommand{ActivatedVersion: version.Supported}
	if r.group == raftgroup.Access {
		registry, err := membership.GetRegistry(r.machine)
		require.NoError(t, err)
		// The first is stale, and is rejected.
		for _, expectedVersion := range []uint64{registry.GetVersion() - 1, registry.GetVersion()} {
			activation.Body = encodeMessage(&pb.AccessCommand{Command: &pb.AccessCommand_ActivateVersion{
				ActivateVersion: &pb.ActivateVersionCommand{ExpectedRegistryVersion: expectedVersion},
			}})
			appendEntry(t, log, r, r.encodeEnvelope(activation))
		}
	}
	appendEntry(t, log, r, r.encodeEnvelope(activation))
	require.Equal(t, version.Supported, protocol.GetVersion(r.state))
	for r.state.GetDigestEndIndex() == 0 {
		appendEntry(t, log, r, r.encodeEnvelope(&pb.RaftCommand{ContinuesDigest: true}))
	}
	if r.group == raftgroup.Durability {
		appendEntry(t, log, r, r.encodeNextEntry(probeCommand{Body: encodeMessage(contentstate.NewSummarizeCommand())}))
		confirmation := &pb.HoldCommand{Command: &pb.HoldCommand_ConfirmComplete{ConfirmComplete: &pb.Empty{}}}
		command := &pb.DurabilityCommand{Command: &pb.DurabilityCommand_ChangeHolds{ChangeHolds: confirmation}}
		appendEntry(t, log, r, r.encodeEnvelope(&pb.RaftCommand{Body: encodeMessage(command)}))
	}
	return log
}

// delayingLog is a simulation.Log that reorders commands and serves views that lag.
type delayingLog struct {
	random    *rand.Rand
	views     []simulation.View
	proposals []proposal
}

type proposal struct {
	command []byte
	done    func([]byte, uint64, error)
}

func (l *delayingLog) Propose(command []byte, done func([]byte, uint64, error)) {
	l.proposals = append(l.proposals, proposal{command, done})
}

func (l *delayingLog) GetCurrentView() simulation.View { return l.views[len(l.views)-1] }

func (l *delayingLog) GetStaleView() simulation.View {
	const maxLag = 8
	return l.views[max(0, len(l.views)-1-max(0, l.random.IntN(2*maxLag)-maxLag))]
}

// createSimulatedLog runs one schedule of the durability simulation, at the federation version of state.
func createSimulatedLog(t *testing.T, seed uint64, state *pb.RaftAppliedState) *recordedLog {
	state = proto.CloneOf(state)
	state.TimeNs = 0
	log := &recordedLog{Source: "simulation", Group: raftgroup.Durability, InitialState: encodeMessage(state)}
	r, random := newReplica(t, log), rand.New(rand.NewPCG(seed, 0))
	firstView := simulation.View{Reader: kv.NewMemory(), LogIndex: state.GetIndex()}
	queue := &delayingLog{random: random, views: []simulation.View{firstView}}
	workload := simulation.NewWorkload(queue, random)
	for step := range simulationStepCount {
		require.NoError(t, workload.Step())
		for len(queue.proposals) > 0 && random.IntN(3) > 0 {
			index := random.IntN(len(queue.proposals))
			next := queue.proposals[index]
			queue.proposals = slices.Delete(queue.proposals, index, index+1)
			delay := time.Duration(step+1)*time.Second - time.Duration(r.state.GetTimeNs())
			result := appendEntry(t, log, r, r.encodeNextEntry(probeCommand{next.command, delay})).result
			queue.views = append(queue.views, simulation.View{Reader: r.machine.Clone(), LogIndex: r.state.GetIndex()})
			next.done(result.GetValue(), r.state.GetIndex(), errcode.FromFailure(result.GetFailure()))
		}
	}
	return log
}
