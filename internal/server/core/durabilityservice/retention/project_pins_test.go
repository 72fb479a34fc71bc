package retention

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/local"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
)

// sweepFixture has a file whose only snapshot is pruned and due, and an unpublished stage that pins it.
type sweepFixture struct {
	*fixture
	file  *pb.FileVersion
	stage *pb.ProjectStage
}

func (f *sweepFixture) commitMessage(group raftgroup.ID, message proto.Message) consensus.Result {
	result, err := f.replica.Propose(f.GetContext(), consensus.Proposal{Group: group, Message: message})
	require.NoError(f.T, err)
	return result
}

func (f *sweepFixture) changeProject(command *pb.SharingCommand) *pb.SharingResult {
	command.User, command.Name = "alice@site01", "study"
	committed := f.commitMessage(raftgroup.Access, &pb.AccessCommand{Command: &pb.AccessCommand_Sharing{Sharing: command}})
	result := &pb.SharingResult{}
	require.NoError(f.T, proto.Unmarshal(committed.Value, result))
	return result
}

func newSweepFixture(t *testing.T) *sweepFixture {
	f := &sweepFixture{fixture: newFixture(t)}
	f.file = &pb.FileVersion{CollectionId: f.CollectionID, Path: []byte("file"), Hash: bytes.Repeat([]byte{1}, 32), Size: 1}
	driver := durabilitytest.NewDriver(f.replica.GetReader(raftgroup.Durability), func(command []byte) ([]byte, error) {
		result, err := f.replica.Propose(f.GetContext(), consensus.Proposal{Group: raftgroup.Durability, Command: command})
		require.NoError(t, err)
		return result.Value, f.replica.WaitApplied(f.GetContext(), raftgroup.Durability, result.Index)
	})
	require.NoError(t, driver.SavePrunedFile(f.file))

	project := f.changeProject(&pb.SharingCommand{Command: &pb.SharingCommand_CreateProject{CreateProject: &pb.Empty{}}}).Project
	f.stage = &pb.ProjectStage{
		Id: 1, CollectionIds: []uint64{f.CollectionID}, DurabilityIndex: f.replica.GetAppliedIndex(raftgroup.Durability),
	}
	items := &pb.IndexStage{ProjectId: project.Id, StageId: f.stage.Id, CollectionId: f.CollectionID, Files: []*pb.FileVersion{f.file}}
	f.commitMessage(raftgroup.GetIndexID(0), &pb.IndexCommand{Command: &pb.IndexCommand_StageItems{StageItems: items}})
	return f
}

func (f *sweepFixture) publishStage() (isOutdated bool) {
	return f.changeProject(&pb.SharingCommand{Command: &pb.SharingCommand_PublishStage{PublishStage: f.stage}}).IsStageOutdated
}

func (f *sweepFixture) getCopy() *pb.DurableCopy {
	durableCopy, err := contentstate.GetCopy(f.replica.GetReader(raftgroup.Durability), f.CollectionID, f.file.Path, f.file.Hash)
	require.NoError(f.T, err)
	return durableCopy
}

func (f *sweepFixture) runSweep() (isReleased bool) {
	time.Sleep(2 * time.Millisecond) // Entries that are proposed together may have the same time.
	require.NoError(f.T, f.sweepCollection(f.GetContext(), f.CollectionID))
	return f.getCopy().DeleteAfterNs != 0
}

func (f *sweepFixture) runDeletion() {
	hasProgress, err := f.deleteCopies(f.GetContext(), &pb.UpdateCopiesCommand{Files: []*pb.FileVersion{f.file}})
	require.NoError(f.T, err)
	require.True(f.T, hasProgress)
}

func TestSweepDoesNotReleaseAPinnedVersion(t *testing.T) {
	f := newSweepFixture(t)
	require.False(t, f.publishStage())
	require.False(t, f.runSweep())
	comparisons := map[uint64]markComparison{}
	require.NoError(t, f.expireMarks(f.GetContext(), comparisons))
	require.True(t, f.getCopy().HasProjectItem)

	removal := &pb.ProjectRemoval{Paths: []*pb.ProjectPath{{Collection: "data"}}}
	f.changeProject(&pb.SharingCommand{Command: &pb.SharingCommand_RemoveItems{RemoveItems: removal}})
	require.NoError(t, f.expireMarks(f.GetContext(), comparisons))
	require.False(t, f.getCopy().HasProjectItem)
}

func TestAdditionBetweenASweepAndItsDeletionKeepsTheCopy(t *testing.T) {
	f := newSweepFixture(t)
	require.True(t, f.runSweep())
	require.False(t, f.publishStage())
	f.runDeletion()
	require.NotNil(t, f.getCopy())
	require.Zero(t, f.getCopy().DeleteAfterNs)
}

func TestAdditionDuringADeletionIsOutdated(t *testing.T) {
	f := newSweepFixture(t)
	require.True(t, f.runSweep())
	outcomes := make(chan bool, 1)
	f.ObserveDurability.Store(new(func() {
		f.ObserveDurability.Store(nil)
		outcomes <- f.publishStage()
	}))
	f.runDeletion()
	require.Nil(t, f.getCopy())
	require.True(t, <-outcomes, "the stage was published after the deletion had looked for pins")
	f.stage.DurabilityIndex = f.replica.GetAppliedIndex(raftgroup.Durability)
	require.False(t, f.publishStage(), "the fence refuses a stage that has seen the sweep")
}

// A sweep of version 3 stores what an unprotect does, but no pb.PathRelease.
func TestPinCancelsASweepOfVersion3ButNoUnprotect(t *testing.T) {
	for _, unprotect := range []*pb.PathRelease{nil, {}, {Path: []byte("file")}} {
		f := newSweepFixture(t)
		f.AppliesVersion3.Store(true)
		if unprotect != nil {
			_, _, err := f.replica.ProposeCommand(f.GetContext(), local.NewUpdateCopiesCommand(&pb.UpdateCopiesCommand{
				Action: pb.CopyAction_COPY_ACTION_RELEASE, Files: []*pb.FileVersion{f.file}, RetentionPeriodNs: 1, BegunRelease: unprotect,
			}))
			require.NoError(t, err)
		}
		require.True(t, f.runSweep())
		require.Zero(t, f.getCopy().SweepIndex)
		f.AppliesVersion3.Store(false)
		require.False(t, f.publishStage())
		f.runDeletion()
		if unprotect != nil {
			require.Nil(t, f.getCopy())
		} else {
			require.NotNil(t, f.getCopy())
			require.False(t, f.runSweep())
		}
	}
}

func TestPinThatEndsBeforeTheSweepStartsARetentionPeriod(t *testing.T) {
	f := newSweepFixture(t)
	scans := map[uint64]pinScan{}
	require.NoError(t, f.markPendingCopies(f.GetContext(), scans))
	require.False(t, f.getCopy().HasProjectItem)
	require.False(t, f.publishStage())
	require.NoError(t, f.markPendingCopies(f.GetContext(), scans))

	removal := &pb.ProjectRemoval{Paths: []*pb.ProjectPath{{Collection: "data"}}}
	f.changeProject(&pb.SharingCommand{Command: &pb.SharingCommand_RemoveItems{RemoveItems: removal}})
	removalNanos := f.replica.GetUnixNanos()
	require.NoError(t, f.expireMarks(f.GetContext(), map[uint64]markComparison{}))
	require.GreaterOrEqual(t, f.getCopy().KeepUntilNs, removalNanos+f.trust.GetRegistry().GetRetentionPeriodNs())
}

// An expected failure: see journal/decisions/prune-keeps-pinned-versions.md.
func TestPinCancelsASweepOfVersion3AfterAnUndoneUnprotect(t *testing.T) {
	f := newSweepFixture(t)
	f.AppliesVersion3.Store(true)
	for _, command := range []*pb.UpdateCopiesCommand{
		{Action: pb.CopyAction_COPY_ACTION_RELEASE, RetentionPeriodNs: int64(time.Hour), BegunRelease: &pb.PathRelease{}},
		{Action: pb.CopyAction_COPY_ACTION_RESTORE},
	} {
		command.Files = []*pb.FileVersion{f.file}
		_, _, err := f.replica.ProposeCommand(f.GetContext(), local.NewUpdateCopiesCommand(command))
		require.NoError(t, err)
	}
	require.True(t, f.runSweep())
	f.AppliesVersion3.Store(false)
	require.False(t, f.publishStage())
	f.runDeletion()
	require.Nil(t, f.getCopy(), "the expected failure is absent; update the known issues")
	t.Skip("expected failure: version 3 stored nothing that tells this sweep from the unprotect")
}
