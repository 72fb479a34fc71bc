package catalog

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
	"github.com/fedstore/fedstore/internal/state/index"
)

const (
	// plannedStageBytes is what one command is planned to stage. It is half of what a command may,
	// so a plan from a slightly stale replica is rarely truncated.
	plannedStageBytes = index.MaxStageBytes / 2
	// maxStageCommandCount bounds the commands in flight. About 65,000 items cover a long round
	// trip, and delay the shard's publishers by a fraction of a second.
	maxStageCommandCount = 8
)

type stagedRun struct {
	collection *pb.Collection
	selector   *selector
	run        *pb.IndexRun
}

type stageCommand struct {
	collection   *pb.Collection
	runs         []stagedRun
	files        []*pb.FileVersion
	plannedBytes int
	future       *consensus.Future
}

// stager creates the items of one stage through pipelined commands. It cuts a subtree into runs
// according to the local replica, which may be stale: the shard copies whatever a run holds when it
// applies, and the rest of a run that was too large is planned again.
type stager struct {
	server    *server
	projectID uint64
	// staged describes the commands that have been applied.
	staged *pb.ProjectStage

	// building is nil or has not been proposed yet.
	building      *stageCommand
	inFlight      []*stageCommand
	truncatedRuns []stagedRun
}

func (s *server) newStager(project *pb.Project) *stager {
	return &stager{server: s, projectID: project.Id, staged: &pb.ProjectStage{Id: rand.Uint64()}}
}

// addSubtree stages the current entries within whole.
func (s *stager) addSubtree(ctx context.Context, collection *pb.Collection, selected *selector, whole *pb.IndexRun) (err error) {
	entries, err := index.NewEntryCursor(s.server.getShardReader(collection), collection.Id)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, entries.Close()) }()
	start, plannedBytes := whole.Start, 0
	for path := range names.WalkSubtree(entries, whole.Prefix, whole.Start) {
		if len(whole.End) > 0 && bytes.Compare(path, whole.End) >= 0 {
			break
		}
		if plannedBytes >= plannedStageBytes {
			run := &pb.IndexRun{Prefix: whole.Prefix, Start: start, End: bytes.Clone(path)}
			if err := s.addRun(ctx, stagedRun{collection, selected, run}, plannedBytes); err != nil {
				return err
			}
			start, plannedBytes = run.End, 0
		}
		plannedBytes += index.GetItemSize(path)
	}
	last := &pb.IndexRun{Prefix: whole.Prefix, Start: start, End: whole.End}
	return s.addRun(ctx, stagedRun{collection, selected, last}, max(plannedBytes, index.GetItemSize(whole.Prefix)))
}

func (s *stager) addRun(ctx context.Context, run stagedRun, plannedBytes int) error {
	if err := s.reserveBytes(ctx, run.collection, plannedBytes); err != nil {
		return err
	}
	s.building.runs = append(s.building.runs, run)
	return nil
}

// addFile stages a durable version.
func (s *stager) addFile(ctx context.Context, collection *pb.Collection, file *pb.FileVersion) error {
	if err := s.reserveBytes(ctx, collection, index.GetItemSize(file.Path)); err != nil {
		return err
	}
	s.building.files = append(s.building.files, file)
	return nil
}

// reserveBytes leaves s.building as a command for collection that includes plannedBytes.
func (s *stager) reserveBytes(ctx context.Context, collection *pb.Collection, plannedBytes int) error {
	if s.building != nil && (s.building.collection.Id != collection.Id || s.building.plannedBytes+plannedBytes > plannedStageBytes) {
		if err := s.proposeCommand(ctx); err != nil {
			return err
		}
	}
	if s.building == nil {
		s.building = &stageCommand{collection: collection}
	}
	s.building.plannedBytes += plannedBytes
	return nil
}

func (s *stager) proposeCommand(ctx context.Context) error {
	if len(s.inFlight) == maxStageCommandCount {
		if err := s.finishOldestCommand(ctx); err != nil {
			return err
		}
	}
	command := s.building
	stage := &pb.IndexStage{ProjectId: s.projectID, StageId: s.staged.Id, CollectionId: command.collection.Id, Files: command.files}
	for _, run := range command.runs {
		stage.Runs = append(stage.Runs, run.run)
	}
	proposal := newIndexProposal(command.collection.Shard, &pb.IndexCommand{Command: &pb.IndexCommand_StageItems{StageItems: stage}})
	command.future = s.server.replica.ProposeAsync(ctx, proposal)
	s.building, s.inFlight = nil, append(s.inFlight, command)
	return nil
}

func (s *stager) finishOldestCommand(ctx context.Context) error {
	command := s.inFlight[0]
	s.inFlight = slices.Delete(s.inFlight, 0, 1)
	committed, err := command.future.Wait(ctx)
	if err != nil {
		return err
	}
	var result pb.IndexStageResult
	if err := proto.Unmarshal(committed.Value, &result); err != nil {
		return err
	}
	hasItems := len(command.files) > 0
	for i, progress := range result.Runs {
		planned := command.runs[i]
		planned.selector.fileCount += progress.FileCount
		hasItems = hasItems || progress.ParentCount > 0
		if progress.ItemCount > 0 {
			hasItems, planned.selector.isMatched = true, true
		}
		if progress.Truncated {
			planned.run = &pb.IndexRun{Prefix: planned.run.Prefix, Start: progress.ResumeStart, End: planned.run.End}
			s.truncatedRuns = append(s.truncatedRuns, planned)
		}
	}
	if hasItems {
		if !slices.Contains(s.staged.CollectionIds, command.collection.Id) {
			s.staged.CollectionIds = append(s.staged.CollectionIds, command.collection.Id)
		}
		s.staged.Positions = sharing.MergePosition(s.staged.Positions, &pb.Position{Group: raftgroup.GetIndexID(command.collection.Shard), Index: committed.Index})
	}
	return nil
}

// finishCommands returns once everything that was added has been staged.
func (s *stager) finishCommands(ctx context.Context) error {
	for {
		var err error
		switch {
		case len(s.truncatedRuns) > 0:
			rest := s.truncatedRuns[0]
			s.truncatedRuns = s.truncatedRuns[1:]
			err = s.addSubtree(ctx, rest.collection, rest.selector, rest.run)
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
