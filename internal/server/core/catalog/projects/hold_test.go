package projects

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
	"github.com/fedstore/fedstore/internal/dev/catalogtest"
	"github.com/fedstore/fedstore/internal/dev/transporttest"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
)

// holdFixture has no background maintenance, so a test decides when each pass runs.
type holdFixture struct {
	*catalogtest.Fixture
	tags         pb.TagsClient
	collectionID uint64
}

// newHoldFixture has alice's collection "data".
func newHoldFixture(t testing.TB, machines []kv.ApplyFunc) *holdFixture {
	federation := transporttest.NewFederation(t, consensustest.Site, "site02")
	core := federation.NewServer(catalogtest.NewPrincipal(principal.RoleCore, "core"))
	replica := consensustest.StartSingleNode(t, machines)
	s := catalogtest.NewCatalog(core.Runtime, replica)
	t.Cleanup(func() { s.Core.AuditLog.Close() })
	core.Start()
	f := catalogtest.PopulateFixture(t, federation, core.Target, s)
	connection, err := federation.NewDialer(catalogtest.Alice).GetConnection(core.Target, "")
	require.NoError(t, err)
	return &holdFixture{Fixture: f, tags: pb.NewTagsClient(connection), collectionID: f.RegisterCollection("data")}
}

// runHoldPass abandons no attempt.
func (f *holdFixture) runHoldPass() {
	require.NoError(f.T, maintainHolds(f.Ctx, f.Core, time.Unix(0, 0)))
}

func (f *holdFixture) createTag(tag string) {
	progress, err := f.tags.HoldProject(f.Ctx, &pb.HoldProjectRequest{Project: "study", Tag: tag, AllowUnprotected: true})
	require.NoError(f.T, err)
	require.NoError(f.T, view.ReceivePages(progress, func(*pb.HoldProjectProgress) error { return nil }))
}

func (f *holdFixture) removePaths(tag string, paths ...string) {
	message := f.NewProjectRequest("study", paths...)
	message.Project = names.JoinTaggedName("study", tag)
	_, err := f.ConnectClients(catalogtest.Alice).RemoveItems(f.Ctx, message)
	require.NoError(f.T, err)
}

// pinFiles publishes files, and adds them to the project by name.
func (f *holdFixture) pinFiles(files ...*pb.FileVersion) {
	f.PublishFiles(files...)
	var paths []string
	for _, file := range files {
		paths = append(paths, "data/"+string(file.Path))
	}
	f.ShareFiles("study", paths...)
}

func (f *holdFixture) isHeld(file *pb.FileVersion) bool {
	reader := f.Core.Replica.GetReader(raftgroup.Durability)
	projectName, err := contentstate.FindHold(reader, file.CollectionId, file.Path, file.Hash)
	require.NoError(f.T, err)
	return projectName == "study"
}

// updateCopy has a retention period that is over by the next command.
func (f *holdFixture) updateCopy(action pb.CopyAction, file *pb.FileVersion) *pb.DurableCopy {
	update := &pb.UpdateCopiesCommand{Action: action, Files: []*pb.FileVersion{file}, RetentionPeriodNs: 1}
	time.Sleep(2 * time.Millisecond) // Entries that are proposed together may have the same time.
	_, err := f.Stripes.Execute(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_UpdateCopies{UpdateCopies: update}})
	require.NoError(f.T, err)
	durableCopy, err := contentstate.GetCopy(f.Stripes.Reader, file.CollectionId, file.Path, file.Hash)
	require.NoError(f.T, err)
	return durableCopy
}

// beginFreeze opens an attempt and commits its holds, as a core does that then stalls.
func (f *holdFixture) beginFreeze() (attempt *holdAttempt, acceptHold func() error) {
	r := &view.Request{Core: f.Core, Caller: catalogtest.Alice}
	resolved, err := r.ResolveName(f.Ctx, "study")
	require.NoError(f.T, err)
	attempt, err = openAttempt(f.Ctx, f.Core, resolved.Project)
	require.NoError(f.T, err)
	require.NoError(f.T, attempt.addHolds(f.Ctx, resolved, f.Ctx.Err))
	return attempt, func() error {
		held := &pb.HeldVersion{AttemptId: attempt.id, Tag: &pb.Tag{ItemVersion: resolved.Project.ItemVersion}}
		command := r.NewCommand("study", &pb.SharingCommand{Command: &pb.SharingCommand_AcceptHold{AcceptHold: held}})
		_, _, err := f.Core.ProposeSharing(f.Ctx, nil, command)
		return err
	}
}

// freezeWithoutHold proposes the command of federation version 1.
func (f *holdFixture) freezeWithoutHold() error {
	command := &pb.SharingCommand{Command: &pb.SharingCommand_FreezeProject{FreezeProject: &pb.Empty{}}}
	_, _, err := f.Core.ProposeSharing(f.Ctx, nil, (&view.Request{Caller: catalogtest.Alice}).NewCommand("study", command))
	return err
}

// requireReadable requires the same decision from an agent, a store and a key holder.
func (f *holdFixture) requireReadable(expected bool, name string, file *pb.FileVersion, stripeID uint64) {
	for purpose, stripeIDs := range map[pb.ReadPurpose][]uint64{
		pb.ReadPurpose_READ_PURPOSE_ORIGIN: nil, pb.ReadPurpose_READ_PURPOSE_FRAGMENTS: {stripeID}, catalogtest.Keys: nil,
	} {
		response, err := f.AuthorizeRead(catalogtest.Bob, name, purpose, []*pb.FileVersion{file}, stripeIDs...)
		require.NoError(f.T, err)
		require.Equal(f.T, expected, len(response.RefusedFiles) == 0, "%s of %q through %s", purpose, file.Path, name)
	}
}

func TestTagAuthorizesOnlyItsUnwithdrawnVersions(t *testing.T) {
	f := newHoldFixture(t, catalogtest.NewMachines())
	kept, first := catalogtest.NewFile(f.collectionID, "kept", 1), catalogtest.NewFile(f.collectionID, "changed", 2)
	untagged, last := catalogtest.NewFile(f.collectionID, "changed", 3), catalogtest.NewFile(f.collectionID, "changed", 4)
	stripeIDs := []uint64{f.SaveFiles(first, kept), f.SaveFiles(untagged), f.SaveFiles(last)}
	f.pinFiles(first, kept)
	f.createTag("v1")
	f.pinFiles(untagged)
	f.pinFiles(last)
	require.NoError(t, pruneShards(f.Ctx, f.Core, time.Now().Add(time.Hour)))

	f.requireReadable(true, "study@v1", first, stripeIDs[0])
	f.requireReadable(false, "study", first, stripeIDs[0])
	f.requireReadable(false, "study@v1", untagged, stripeIDs[1])
	f.requireReadable(false, "study@v1", last, stripeIDs[2])
	require.Equal(t, stripeIDs[:1], f.GetPackSeeds(catalogtest.Bob, "study@v1", stripeIDs...))
	require.Equal(t, stripeIDs[2:], f.GetPackSeeds(catalogtest.Bob, "study", stripeIDs...))

	f.removePaths("v1", "data/changed")
	require.NoError(t, pruneShards(f.Ctx, f.Core, time.Now().Add(time.Hour)))
	f.requireReadable(false, "study@v1", first, stripeIDs[0])
	f.requireReadable(true, "study@v1", kept, stripeIDs[0])
	f.requireReadable(true, "study", last, stripeIDs[2])
	require.Empty(t, f.GetPackSeeds(catalogtest.Bob, "study@v1", stripeIDs...))
	f.RequireListing(catalogtest.Bob, &pb.ListRequest{Name: "study@v1", Recursive: true},
		"data/changed=2 superseded", "data/kept=1 durable")

	_, err := f.ConnectClients(catalogtest.Alice).RevokeGrant(f.Ctx, f.NewProjectRequest("study"))
	require.NoError(t, err)
	_, err = f.AuthorizeRead(catalogtest.Bob, "study@v1", catalogtest.Keys, []*pb.FileVersion{kept})
	catalogtest.RequireCode(t, errcode.NotFound, err)
}

func TestFreezeIsAcceptedOnlyForTheHeldVersion(t *testing.T) {
	f := newHoldFixture(t, catalogtest.NewMachines())
	f.pinFiles(catalogtest.NewFile(f.collectionID, "held", 1))
	_, acceptHold := f.beginFreeze()
	f.pinFiles(catalogtest.NewFile(f.collectionID, "later", 2))
	require.ErrorContains(t, acceptHold(), "after the held version")
	catalogtest.RequireCode(t, errcode.Conflict, f.freezeWithoutHold())
}

func TestAbandonedAttemptIsAbortedBeforeItsHoldsEnd(t *testing.T) {
	f := newHoldFixture(t, catalogtest.NewMachines())
	file := catalogtest.NewFile(f.collectionID, "file", 1)
	f.SaveFiles(file)
	f.pinFiles(file)
	attempt, acceptHold := f.beginFreeze()
	f.runHoldPass()
	require.Zero(t, f.updateCopy(pb.CopyAction_COPY_ACTION_RELEASE, file).DeleteAfterNs)

	require.NoError(t, maintainHolds(f.Ctx, f.Core, time.Now().Add(time.Hour)))
	f.runHoldPass()
	require.NotZero(t, f.updateCopy(pb.CopyAction_COPY_ACTION_RELEASE, file).DeleteAfterNs)
	require.ErrorContains(t, acceptHold(), "abandoned")
	catalogtest.RequireCode(t, errcode.Conflict, attempt.commitBatch(f.Ctx))
}

func TestDelayedRemovalSparesTheHoldsOfALaterTag(t *testing.T) {
	f := newHoldFixture(t, catalogtest.NewMachines())
	file := catalogtest.NewFile(f.collectionID, "file", 1)
	f.pinFiles(file)
	attempt, _ := f.beginFreeze()
	removal := &pb.HoldRemoval{Generation: attempt.id, Files: []*pb.FileVersion{file}}
	command := &pb.HoldCommand{ProjectId: attempt.projectID, Command: &pb.HoldCommand_RemoveHolds{RemoveHolds: removal}}
	_, err := proposeHolds(f.Ctx, f.Core, command)
	catalogtest.RequireCode(t, errcode.Conflict, err)

	require.NoError(t, closeAttempt(f.Ctx, f.Core, attempt.projectID, attempt.id, false))
	f.createTag("v1")
	_, err = proposeHolds(f.Ctx, f.Core, command)
	catalogtest.RequireCode(t, errcode.Conflict, err)
	f.runHoldPass()
	require.True(t, f.isHeld(file))
}

func TestWithdrawalDuringAnAttemptEndsItsHoldLater(t *testing.T) {
	f := newHoldFixture(t, catalogtest.NewMachines())
	f.runHoldPass()
	kept, withdrawn := catalogtest.NewFile(f.collectionID, "kept", 1), catalogtest.NewFile(f.collectionID, "withdrawn", 2)
	f.pinFiles(kept, withdrawn)
	attempt, acceptHold := f.beginFreeze()
	require.NoError(t, acceptHold())
	f.removePaths("", "data/withdrawn")
	require.True(t, f.isHeld(withdrawn))
	require.NoError(t, closeAttempt(f.Ctx, f.Core, attempt.projectID, attempt.id, true))
	f.runHoldPass()
	require.False(t, f.isHeld(withdrawn))
	require.True(t, f.isHeld(kept))
}

func TestTagOfAFrozenProjectKeepsNoHoldOfAConcurrentWithdrawal(t *testing.T) {
	f := newHoldFixture(t, catalogtest.NewMachines())
	file := catalogtest.NewFile(f.collectionID, "file", 1)
	f.SaveFiles(file)
	f.pinFiles(file)
	f.createTag("")
	// The first page is sent after the project has been read, and before the attempt opens.
	r, isFirstPage := &view.Request{Core: f.Core, Caller: catalogtest.Alice}, true
	_, _, err := holdProject(f.Ctx, r, &pb.HoldProjectRequest{Project: "study", Tag: "v1"},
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
	machines := catalogtest.NewMachines()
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
	frozen, other := catalogtest.NewFile(f.collectionID, "frozen", 1), catalogtest.NewFile(f.collectionID, "other", 2)
	f.SaveFiles(frozen, other)
	f.pinFiles(frozen)
	f.updateCopy(pb.CopyAction_COPY_ACTION_RELEASE, frozen)
	f.updateCopy(pb.CopyAction_COPY_ACTION_RELEASE, other)
	isInitialVersion.Store(true)
	require.NoError(t, f.freezeWithoutHold())
	isInitialVersion.Store(false)
	isActivation.Store(true)
	_, err := f.Stripes.Execute(&pb.DurabilityCommand{})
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
		files[i] = catalogtest.NewFile(f.collectionID, fmt.Sprintf("table/%04d/part-%07d", i/1000, i), 1)
	}
	f.PublishFiles(files...)
	f.ShareFiles("study", "data")
}

func TestLaterTagWritesOnlyTheHoldsOfChangedFiles(t *testing.T) {
	f := newHoldFixture(t, catalogtest.NewMachines())
	f.publishLargeProject(contentstate.MaxHoldBatchSize + 1)
	f.createTag("v1")
	changed := catalogtest.NewFile(f.collectionID, "table/0000/part-0000007", 2)
	f.pinFiles(changed)
	resolved, err := f.Core.Resolutions.ResolveName(catalogtest.Alice, "study")
	require.NoError(t, err)
	attempt, err := openAttempt(f.Ctx, f.Core, resolved.Project)
	require.NoError(t, err)
	largestBatchSize := 0
	require.NoError(t, attempt.addHolds(f.Ctx, resolved, func() error {
		largestBatchSize = max(largestBatchSize, len(attempt.batch.files))
		return nil
	}))
	require.Equal(t, 1, largestBatchSize)
	require.True(t, f.isHeld(changed))
}

func TestHoldsEqualTheReadableItemsOfAllTags(t *testing.T) {
	const pathCount, sizeCount, tagCount = 4, 3, 3
	f, random := newHoldFixture(t, catalogtest.NewMachines()), rand.New(rand.NewPCG(1, 2))
	// These map a path to the size, and so the content, of its item.
	current, tags := map[string]uint64{}, map[string]map[string]uint64{}
	var deletionCounts [tagCount]int
	f.pinFiles(catalogtest.NewFile(f.collectionID, "first", 1))
	for step := range 150 {
		path, size := fmt.Sprint("file", random.IntN(pathCount)), random.Uint64N(sizeCount)+1
		tagIndex := random.IntN(tagCount)
		tag := fmt.Sprint("v", tagIndex, ".", deletionCounts[tagIndex])
		switch action := random.IntN(8); {
		case action < 3:
			f.pinFiles(catalogtest.NewFile(f.collectionID, path, size))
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
			_, err := f.tags.DeleteTag(f.Ctx, &pb.TagRequest{Project: "study", Tag: tag})
			require.NoError(t, err)
			delete(tags, tag)
			deletionCounts[tagIndex]++
		default:
			f.runHoldPass()
			require.NoError(t, pruneShards(f.Ctx, f.Core, time.Now().Add(time.Hour)))
		}
		for i := range uint64(pathCount * sizeCount) {
			file, isNeeded := catalogtest.NewFile(f.collectionID, fmt.Sprint("file", i/sizeCount), i%sizeCount+1), false
			for tag, items := range tags {
				isReadable := items[string(file.Path)] == file.Size
				response, err := f.AuthorizeRead(catalogtest.Bob, "study@"+tag, catalogtest.Keys, []*pb.FileVersion{file})
				require.NoError(t, err)
				require.Equal(t, isReadable, len(response.RefusedFiles) == 0, "step %d: %s of tag %s", step, file, tag)
				isNeeded = isNeeded || isReadable
			}
			require.Equal(t, isNeeded, f.isHeld(file), "step %d: %s", step, file)
		}
	}
}

func BenchmarkTagMillionFiles(b *testing.B) {
	f := newHoldFixture(b, catalogtest.NewMachines())
	f.publishLargeProject(1_000_000)
	start := time.Now()
	f.createTag("first")
	firstDuration := time.Since(start)
	for i := 0; b.Loop(); i++ {
		f.pinFiles(catalogtest.NewFile(f.collectionID, fmt.Sprint("added", i), 2))
		f.createTag(fmt.Sprint("later", i))
	}
	b.ReportMetric(firstDuration.Seconds(), "s/first-tag")
}

func TestChangesOfHoldsReportTheirPositions(t *testing.T) {
	f := newHoldFixture(t, catalogtest.NewMachines())
	f.pinFiles(catalogtest.NewFile(f.collectionID, "a", 1), catalogtest.NewFile(f.collectionID, "b", 1))
	previousIndex := f.Core.Replica.GetAppliedIndex(raftgroup.Durability)
	requireLaterPosition := func(position *pb.Position) {
		t.Helper()
		require.Equal(t, raftgroup.Durability, position.GetGroup())
		require.Greater(t, position.GetIndex(), previousIndex)
		previousIndex = position.GetIndex()
	}

	stream, err := f.tags.HoldProject(f.Ctx, &pb.HoldProjectRequest{Project: "study", Tag: "one", AllowUnprotected: true})
	require.NoError(t, err)
	var last *pb.HoldProjectProgress
	require.NoError(t, view.ReceivePages(stream, func(progress *pb.HoldProjectProgress) error {
		last = progress
		return nil
	}))
	requireLaterPosition(last.HoldPosition)

	removal, err := f.ConnectClients(catalogtest.Alice).RemoveItems(f.Ctx, f.NewProjectRequest("study", "data/a"))
	require.NoError(t, err)
	requireLaterPosition(removal.Positions[len(removal.Positions)-1])

	// A repeated request succeeds, as it must after a failover.
	deletion := &pb.TagRequest{Project: "study", Tag: "one", RequestId: []byte("deletion")}
	reply, err := f.tags.DeleteTag(f.Ctx, deletion)
	require.NoError(t, err)
	requireLaterPosition(reply.HoldPosition)
	_, err = f.tags.DeleteTag(f.Ctx, deletion)
	require.NoError(t, err)
}
