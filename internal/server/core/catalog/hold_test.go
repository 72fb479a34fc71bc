package catalog

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/consensus/consensustest"
	"github.com/fedstore/fedstore/internal/dev/transporttest"
	"github.com/fedstore/fedstore/internal/server/core/keyservice"
	"github.com/fedstore/fedstore/internal/state/durability"
)

// holdFixture has no background maintenance, so a test decides when each pass runs.
type holdFixture struct {
	*fixture
	tags         pb.TagsClient
	collectionID uint64
}

// newHoldFixture has alice's collection "data".
func newHoldFixture(t testing.TB, machines []kv.ApplyFunc) *holdFixture {
	federation := transporttest.NewFederation(t, consensustest.Site, "site02")
	core := federation.NewServer(newPrincipal(principal.RoleCore, "core"))
	replica := consensustest.StartSingleNode(t, machines)
	s := registerServer(core.Runtime, replica, keyservice.NewMonitor(core.Runtime, replica))
	t.Cleanup(func() { s.auditLog.Close() })
	core.Start()
	f := populateFixture(t, federation, core.Target, s)
	connection, err := federation.NewDialer(alice).GetConnection(core.Target, "")
	require.NoError(t, err)
	return &holdFixture{fixture: f, tags: pb.NewTagsClient(connection), collectionID: f.registerCollection("data")}
}

// runHoldPass abandons no attempt.
func (f *holdFixture) runHoldPass() {
	require.NoError(f.t, f.server.maintainHolds(f.ctx, time.Unix(0, 0)))
}

func (f *holdFixture) createTag(tag string) {
	progress, err := f.tags.HoldProject(f.ctx, &pb.HoldProjectRequest{Project: "study", Tag: tag, AllowUnprotected: true})
	require.NoError(f.t, err)
	require.NoError(f.t, receivePages(progress, func(*pb.HoldProjectProgress) error { return nil }))
}

func (f *holdFixture) removePaths(tag string, paths ...string) {
	message := f.newProjectRequest("study", paths...)
	message.Project = names.JoinTaggedName("study", tag)
	_, err := f.connectClients(alice).RemoveItems(f.ctx, message)
	require.NoError(f.t, err)
}

// pinFiles publishes files, and adds them to the project by name.
func (f *holdFixture) pinFiles(files ...*pb.FileVersion) {
	f.publishFiles(files...)
	var paths []string
	for _, file := range files {
		paths = append(paths, "data/"+string(file.Path))
	}
	f.shareFiles("study", paths...)
}

func (f *holdFixture) isHeld(file *pb.FileVersion) bool {
	reader := f.server.replica.GetReader(raftgroup.Durability)
	projectName, err := durability.FindHold(reader, file.CollectionId, file.Path, file.Hash)
	require.NoError(f.t, err)
	return projectName == "study"
}

// updateCopy has a retention period that is over by the next command.
func (f *holdFixture) updateCopy(action pb.CopyAction, file *pb.FileVersion) *pb.DurableCopy {
	update := &pb.UpdateCopiesCommand{Action: action, Files: []*pb.FileVersion{file}, RetentionPeriodNs: 1}
	time.Sleep(2 * time.Millisecond) // Entries that are proposed together may have the same time.
	_, err := f.stripes.Execute(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_UpdateCopies{UpdateCopies: update}})
	require.NoError(f.t, err)
	durableCopy, err := durability.GetCopy(f.stripes.Reader, file.CollectionId, file.Path, file.Hash)
	require.NoError(f.t, err)
	return durableCopy
}

// beginFreeze opens an attempt and commits its holds, as a core does that then stalls.
func (f *holdFixture) beginFreeze() (attempt *holdAttempt, acceptHold func() error) {
	r := &request{server: f.server, caller: alice}
	resolved, err := r.resolveName(f.ctx, "study")
	require.NoError(f.t, err)
	attempt, err = f.server.openAttempt(f.ctx, resolved.Project)
	require.NoError(f.t, err)
	require.NoError(f.t, attempt.addHolds(f.ctx, resolved, f.ctx.Err))
	return attempt, func() error {
		held := &pb.HeldVersion{AttemptId: attempt.id, Tag: &pb.Tag{ItemVersion: resolved.Project.ItemVersion}}
		command := r.newCommand("study", &pb.SharingCommand{Command: &pb.SharingCommand_AcceptHold{AcceptHold: held}})
		_, _, err := f.server.proposeSharing(f.ctx, nil, command)
		return err
	}
}

// freezeWithoutHold proposes the command of federation version 1.
func (f *holdFixture) freezeWithoutHold() error {
	command := &pb.SharingCommand{Command: &pb.SharingCommand_FreezeProject{FreezeProject: &pb.Empty{}}}
	_, _, err := f.server.proposeSharing(f.ctx, nil, (&request{caller: alice}).newCommand("study", command))
	return err
}

// requireReadable requires the same decision from an agent, a store and a key holder.
func (f *holdFixture) requireReadable(expected bool, name string, file *pb.FileVersion, stripeID uint64) {
	for purpose, stripeIDs := range map[pb.ReadPurpose][]uint64{
		pb.ReadPurpose_READ_PURPOSE_ORIGIN: nil, pb.ReadPurpose_READ_PURPOSE_FRAGMENTS: {stripeID}, keys: nil,
	} {
		response, err := f.authorizeRead(bob, name, purpose, []*pb.FileVersion{file}, stripeIDs...)
		require.NoError(f.t, err)
		require.Equal(f.t, expected, len(response.RefusedFiles) == 0, "%s of %q through %s", purpose, file.Path, name)
	}
}

func TestTagAuthorizesOnlyItsUnwithdrawnVersions(t *testing.T) {
	f := newHoldFixture(t, newMachines())
	kept, first := newFile(f.collectionID, "kept", 1), newFile(f.collectionID, "changed", 2)
	untagged, last := newFile(f.collectionID, "changed", 3), newFile(f.collectionID, "changed", 4)
	stripeIDs := []uint64{f.saveFiles(first, kept), f.saveFiles(untagged), f.saveFiles(last)}
	f.pinFiles(first, kept)
	f.createTag("v1")
	f.pinFiles(untagged)
	f.pinFiles(last)
	require.NoError(t, f.server.pruneShards(f.ctx, time.Now().Add(time.Hour)))

	f.requireReadable(true, "study@v1", first, stripeIDs[0])
	f.requireReadable(false, "study", first, stripeIDs[0])
	f.requireReadable(false, "study@v1", untagged, stripeIDs[1])
	f.requireReadable(false, "study@v1", last, stripeIDs[2])
	require.Equal(t, stripeIDs[:1], f.getPackSeeds(bob, "study@v1", stripeIDs...))
	require.Equal(t, stripeIDs[2:], f.getPackSeeds(bob, "study", stripeIDs...))

	f.removePaths("v1", "data/changed")
	require.NoError(t, f.server.pruneShards(f.ctx, time.Now().Add(time.Hour)))
	f.requireReadable(false, "study@v1", first, stripeIDs[0])
	f.requireReadable(true, "study@v1", kept, stripeIDs[0])
	f.requireReadable(true, "study", last, stripeIDs[2])
	require.Empty(t, f.getPackSeeds(bob, "study@v1", stripeIDs...))
	f.requireListing(bob, &pb.ListRequest{Name: "study@v1", Recursive: true},
		"data/changed=2 superseded", "data/kept=1 durable")

	_, err := f.connectClients(alice).RevokeGrant(f.ctx, f.newProjectRequest("study"))
	require.NoError(t, err)
	_, err = f.authorizeRead(bob, "study@v1", keys, []*pb.FileVersion{kept})
	requireCode(t, errcode.NotFound, err)
}

func TestFreezeIsAcceptedOnlyForTheHeldVersion(t *testing.T) {
	f := newHoldFixture(t, newMachines())
	f.pinFiles(newFile(f.collectionID, "held", 1))
	_, acceptHold := f.beginFreeze()
	f.pinFiles(newFile(f.collectionID, "later", 2))
	require.ErrorContains(t, acceptHold(), "after the held version")
	requireCode(t, errcode.Conflict, f.freezeWithoutHold())
}

func TestAbandonedAttemptIsAbortedBeforeItsHoldsEnd(t *testing.T) {
	f := newHoldFixture(t, newMachines())
	file := newFile(f.collectionID, "file", 1)
	f.saveFiles(file)
	f.pinFiles(file)
	attempt, acceptHold := f.beginFreeze()
	f.runHoldPass()
	require.Zero(t, f.updateCopy(pb.CopyAction_COPY_ACTION_RELEASE, file).DeleteAfterNs)

	require.NoError(t, f.server.maintainHolds(f.ctx, time.Now().Add(time.Hour)))
	f.runHoldPass()
	require.NotZero(t, f.updateCopy(pb.CopyAction_COPY_ACTION_RELEASE, file).DeleteAfterNs)
	require.ErrorContains(t, acceptHold(), "abandoned")
	requireCode(t, errcode.Conflict, attempt.commitBatch(f.ctx))
}

func TestDelayedRemovalSparesTheHoldsOfALaterTag(t *testing.T) {
	f := newHoldFixture(t, newMachines())
	file := newFile(f.collectionID, "file", 1)
	f.pinFiles(file)
	attempt, _ := f.beginFreeze()
	removal := &pb.HoldRemoval{Generation: attempt.id, Files: []*pb.FileVersion{file}}
	command := &pb.HoldCommand{ProjectId: attempt.projectID, Command: &pb.HoldCommand_RemoveHolds{RemoveHolds: removal}}
	_, err := f.server.proposeHolds(f.ctx, command)
	requireCode(t, errcode.Conflict, err)

	require.NoError(t, f.server.closeAttempt(f.ctx, attempt.projectID, attempt.id, false))
	f.createTag("v1")
	_, err = f.server.proposeHolds(f.ctx, command)
	requireCode(t, errcode.Conflict, err)
	f.runHoldPass()
	require.True(t, f.isHeld(file))
}

func TestWithdrawalDuringAnAttemptEndsItsHoldLater(t *testing.T) {
	f := newHoldFixture(t, newMachines())
	f.runHoldPass()
	kept, withdrawn := newFile(f.collectionID, "kept", 1), newFile(f.collectionID, "withdrawn", 2)
	f.pinFiles(kept, withdrawn)
	attempt, acceptHold := f.beginFreeze()
	require.NoError(t, acceptHold())
	f.removePaths("", "data/withdrawn")
	require.True(t, f.isHeld(withdrawn))
	require.NoError(t, f.server.closeAttempt(f.ctx, attempt.projectID, attempt.id, true))
	f.runHoldPass()
	require.False(t, f.isHeld(withdrawn))
	require.True(t, f.isHeld(kept))
}

func TestTagOfAFrozenProjectKeepsNoHoldOfAConcurrentWithdrawal(t *testing.T) {
	f := newHoldFixture(t, newMachines())
	file := newFile(f.collectionID, "file", 1)
	f.saveFiles(file)
	f.pinFiles(file)
	f.createTag("")
	// The first page is sent after the project has been read, and before the attempt opens.
	r, isFirstPage := &request{server: f.server, caller: alice}, true
	_, _, err := r.holdProject(f.ctx, &pb.HoldProjectRequest{Project: "study", Tag: "v1"},
		func(*pb.HoldProjectProgress) error {
			if isFirstPage {
				isFirstPage = false
				f.removePaths("", "data/file")
				f.runHoldPass()
			}
			return nil
		})
	require.NoError(t, err)
	f.runHoldPass()
	require.False(t, f.isHeld(file))
}

func TestNothingExpiresUntilEarlierFreezesHaveTheirHolds(t *testing.T) {
	// A new replica has the highest version, so these flags replay the entries of an upgrade.
	var isInitialVersion, isActivation atomic.Bool
	machines := newMachines()
	for group, apply := range machines {
		machines[group] = func(tx kv.Writer, entry kv.LogEntry) ([]byte, error) {
			if isInitialVersion.Load() {
				entry.Version = version.V1
			}
			entry.IsActivation = group == int(raftgroup.Durability) && isActivation.Swap(false)
			return apply(tx, entry)
		}
	}
	f := newHoldFixture(t, machines)
	frozen, other := newFile(f.collectionID, "frozen", 1), newFile(f.collectionID, "other", 2)
	f.saveFiles(frozen, other)
	f.pinFiles(frozen)
	f.updateCopy(pb.CopyAction_COPY_ACTION_RELEASE, frozen)
	f.updateCopy(pb.CopyAction_COPY_ACTION_RELEASE, other)
	isInitialVersion.Store(true)
	require.NoError(t, f.freezeWithoutHold())
	isInitialVersion.Store(false)
	isActivation.Store(true)
	_, err := f.stripes.Execute(&pb.DurabilityCommand{})
	require.NoError(t, err)

	require.False(t, f.isHeld(frozen))
	require.NotNil(t, f.updateCopy(pb.CopyAction_COPY_ACTION_DELETE, frozen))
	f.runHoldPass()
	restored := f.updateCopy(pb.CopyAction_COPY_ACTION_DELETE, frozen)
	require.NotNil(t, restored)
	require.Zero(t, restored.DeleteAfterNs)
	require.Nil(t, f.updateCopy(pb.CopyAction_COPY_ACTION_DELETE, other))
}

// publishLargeProject shares fileCount files through the project.
func (f *holdFixture) publishLargeProject(fileCount int) {
	files := make([]*pb.FileVersion, fileCount)
	for i := range files {
		files[i] = newFile(f.collectionID, fmt.Sprintf("table/%04d/part-%07d", i/1000, i), 1)
	}
	f.publishFiles(files...)
	f.shareFiles("study", "data")
}

func TestLaterTagWritesOnlyTheHoldsOfChangedFiles(t *testing.T) {
	f := newHoldFixture(t, newMachines())
	f.publishLargeProject(durability.MaxHoldBatchSize + 1)
	f.createTag("v1")
	changed := newFile(f.collectionID, "table/0000/part-0000007", 2)
	f.pinFiles(changed)
	resolved, err := f.server.resolutions.resolveName(alice, "study")
	require.NoError(t, err)
	attempt, err := f.server.openAttempt(f.ctx, resolved.Project)
	require.NoError(t, err)
	largestBatchSize := 0
	require.NoError(t, attempt.addHolds(f.ctx, resolved, func() error {
		largestBatchSize = max(largestBatchSize, len(attempt.batch.files))
		return nil
	}))
	require.Equal(t, 1, largestBatchSize)
	require.True(t, f.isHeld(changed))
}

func TestHoldsEqualTheReadableItemsOfAllTags(t *testing.T) {
	const pathCount, sizeCount, tagCount = 4, 3, 3
	f, random := newHoldFixture(t, newMachines()), rand.New(rand.NewPCG(1, 2))
	// These map a path to the size, and so the content, of its item.
	current, tags := map[string]uint64{}, map[string]map[string]uint64{}
	var deletionCounts [tagCount]int
	f.pinFiles(newFile(f.collectionID, "first", 1))
	for step := range 150 {
		path, size := fmt.Sprint("file", random.IntN(pathCount)), random.Uint64N(sizeCount)+1
		tagIndex := random.IntN(tagCount)
		tag := fmt.Sprint("v", tagIndex, ".", deletionCounts[tagIndex])
		switch action := random.IntN(8); {
		case action < 3:
			f.pinFiles(newFile(f.collectionID, path, size))
			current[path] = size
		case action == 3:
			f.removePaths("", "data/"+path)
			delete(current, path)
			for _, items := range tags {
				delete(items, path)
			}
		case tags[tag] == nil:
			f.createTag(tag)
			tags[tag] = maps.Clone(current)
		case action < 6:
			f.removePaths(tag, "data/"+path)
			delete(tags[tag], path)
		case action == 6:
			_, err := f.tags.DeleteTag(f.ctx, &pb.TagRequest{Project: "study", Tag: tag})
			require.NoError(t, err)
			delete(tags, tag)
			deletionCounts[tagIndex]++
		default:
			f.runHoldPass()
			require.NoError(t, f.server.pruneShards(f.ctx, time.Now().Add(time.Hour)))
		}
		for i := range uint64(pathCount * sizeCount) {
			file, isNeeded := newFile(f.collectionID, fmt.Sprint("file", i/sizeCount), i%sizeCount+1), false
			for tag, items := range tags {
				isReadable := items[string(file.Path)] == file.Size
				response, err := f.authorizeRead(bob, "study@"+tag, keys, []*pb.FileVersion{file})
				require.NoError(t, err)
				require.Equal(t, isReadable, len(response.RefusedFiles) == 0, "step %d: %s of tag %s", step, file, tag)
				isNeeded = isNeeded || isReadable
			}
			require.Equal(t, isNeeded, f.isHeld(file), "step %d: %s", step, file)
		}
	}
}

func BenchmarkTagMillionFiles(b *testing.B) {
	f := newHoldFixture(b, newMachines())
	f.publishLargeProject(1_000_000)
	start := time.Now()
	f.createTag("first")
	firstDuration := time.Since(start)
	for i := 0; b.Loop(); i++ {
		f.pinFiles(newFile(f.collectionID, fmt.Sprint("added", i), 2))
		f.createTag(fmt.Sprint("later", i))
	}
	b.ReportMetric(firstDuration.Seconds(), "s/first-tag")
}

func TestChangesOfHoldsReportTheirPositions(t *testing.T) {
	f := newHoldFixture(t, newMachines())
	f.pinFiles(newFile(f.collectionID, "a", 1), newFile(f.collectionID, "b", 1))
	previousIndex := f.server.replica.GetAppliedIndex(raftgroup.Durability)
	requireLaterPosition := func(position *pb.Position) {
		t.Helper()
		require.Equal(t, raftgroup.Durability, position.GetGroup())
		require.Greater(t, position.GetIndex(), previousIndex)
		previousIndex = position.GetIndex()
	}

	stream, err := f.tags.HoldProject(f.ctx, &pb.HoldProjectRequest{Project: "study", Tag: "one", AllowUnprotected: true})
	require.NoError(t, err)
	var last *pb.HoldProjectProgress
	require.NoError(t, receivePages(stream, func(progress *pb.HoldProjectProgress) error {
		last = progress
		return nil
	}))
	requireLaterPosition(last.HoldPosition)

	removal, err := f.connectClients(alice).RemoveItems(f.ctx, f.newProjectRequest("study", "data/a"))
	require.NoError(t, err)
	requireLaterPosition(removal.Positions[len(removal.Positions)-1])

	// A repeated request succeeds, as it must after a failover.
	deletion := &pb.TagRequest{Project: "study", Tag: "one", RequestId: []byte("deletion")}
	reply, err := f.tags.DeleteTag(f.ctx, deletion)
	require.NoError(t, err)
	requireLaterPosition(reply.HoldPosition)
	_, err = f.tags.DeleteTag(f.ctx, deletion)
	require.NoError(t, err)
}
