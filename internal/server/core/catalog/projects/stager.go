package projects

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
	"github.com/fedstore/fedstore/internal/state/index"
)

const (
	// plannedStageBytes is what one command stages, at half of what it may.
	plannedStageBytes = index.MaxStageBytes / 2
	// maxStageCommandCount bounds the commands in flight. About 65,000 items cover a long round
	// trip, and delay the shard's publishers by a fraction of a second.
	maxStageCommandCount = 8
)

// stagedRun is a run with the state of the shard in which it was planned.
type stagedRun struct {
	collection *pb.Collection
	view       kv.Reader
	run        *pb.IndexRun
}

type stageCommand struct {
	collection   *pb.Collection
	stage        *pb.IndexStage
	runs         []stagedRun
	plannedBytes int
	future       *consensus.Future
}

// stager creates the items of one stage through pipelined commands, which may apply in any order. The shard
// copies a run of entries itself. If they have changed since the view, the view's entries are sent instead.
type stager struct {
	request   *view.Request
	projectID uint64
	// staged describes the commands that have been applied.
	staged *pb.ProjectStage
	// discardsCommands makes the stager propose nothing.
	discardsCommands bool

	// building is nil or has not been proposed yet.
	building    *stageCommand
	inFlight    []*stageCommand
	changedRuns []stagedRun
}

func newStager(r *view.Request, project *pb.Project) *stager {
	staged := &pb.ProjectStage{Id: rand.Uint64()}
	if r.Replica.GetVersion(raftgroup.Access) >= version.V4 {
		staged.DurabilityIndex = r.Replica.GetAppliedIndex(raftgroup.Durability)
	}
	return &stager{request: r, projectID: project.Id, staged: staged}
}

func (s *stager) addRun(ctx context.Context, run stagedRun, plannedBytes int) error {
	if err := s.reserveBytes(ctx, run.collection, plannedBytes); err != nil {
		return err
	}
	s.building.runs, s.building.stage.Runs = append(s.building.runs, run), append(s.building.stage.Runs, run.run)
	return nil
}

func (s *stager) addFile(ctx context.Context, collection *pb.Collection, file *pb.FileVersion) error {
	if err := s.reserveBytes(ctx, collection, index.GetItemSize(file.Path)); err != nil {
		return err
	}
	s.building.stage.Files = append(s.building.stage.Files, file)
	return nil
}

func (s *stager) addTombstone(ctx context.Context, collection *pb.Collection, path []byte) error {
	if err := s.reserveBytes(ctx, collection, index.GetItemSize(path)); err != nil {
		return err
	}
	s.building.stage.RemovedPaths = append(s.building.stage.RemovedPaths, path)
	return nil
}

// reserveBytes leaves s.building as a command for collection that includes plannedBytes.
func (s *stager) reserveBytes(ctx context.Context, collection *pb.Collection, plannedBytes int) error {
	if s.building != nil && (s.building.collection.Id != collection.Id ||
		s.building.plannedBytes+plannedBytes > plannedStageBytes) {
		if err := s.proposeCommand(ctx); err != nil {
			return err
		}
	}
	if s.building == nil {
		stage := &pb.IndexStage{ProjectId: s.projectID, StageId: s.staged.Id, CollectionId: collection.Id}
		s.building = &stageCommand{collection: collection, stage: stage}
	}
	s.building.plannedBytes += plannedBytes
	return nil
}

func (s *stager) proposeCommand(ctx context.Context) error {
	command := s.building
	s.building = nil
	if s.discardsCommands {
		return nil
	}
	if len(s.inFlight) == maxStageCommandCount {
		if err := s.finishOldestCommand(ctx); err != nil {
			return err
		}
	}
	variant := &pb.IndexCommand_StageItems{StageItems: command.stage}
	proposal := view.NewIndexProposal(command.collection.Shard, &pb.IndexCommand{Command: variant})
	command.future = s.request.Replica.ProposeAsync(ctx, proposal)
	s.inFlight = append(s.inFlight, command)
	return nil
}

func (s *stager) finishOldestCommand(ctx context.Context) error {
	command := s.inFlight[0]
	s.inFlight = slices.Delete(s.inFlight, 0, 1)
	committed, err := command.future.Wait(ctx)
	if err != nil {
		return err
	}
	s.request.Progress.AddWork()
	var result pb.IndexStageResult
	if err := proto.Unmarshal(committed.Value, &result); err != nil {
		return err
	}
	for i, progress := range result.Runs {
		if progress.Truncated {
			s.changedRuns = append(s.changedRuns, command.runs[i])
		}
	}
	position := &pb.Position{Group: raftgroup.GetIndexID(command.collection.Shard), Index: committed.Index}
	s.staged.Positions = sharing.MergePosition(s.staged.Positions, position)
	return nil
}

func (s *stager) addRunFiles(ctx context.Context, planned stagedRun) (err error) {
	entries, err := index.NewEntryCursor(planned.view, planned.collection.Id)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, entries.Close()) }()
	for range entries.WalkRun(planned.run) {
		file, err := entries.GetFile()
		if err != nil {
			return err
		}
		if err := s.addFile(ctx, planned.collection, file); err != nil {
			return err
		}
	}
	return nil
}

// finishCommands returns once everything that was added has been staged.
func (s *stager) finishCommands(ctx context.Context) error {
	for {
		var err error
		switch {
		case len(s.changedRuns) > 0:
			planned := s.changedRuns[0]
			s.changedRuns = s.changedRuns[1:]
			err = s.addRunFiles(ctx, planned)
		case s.building != nil:
			err = s.proposeCommand(ctx)
		case len(s.inFlight) > 0:
			err = s.finishOldestCommand(ctx)
		default:
			return nil
		}
		if err != nil {
			return err
		}
	}
}
