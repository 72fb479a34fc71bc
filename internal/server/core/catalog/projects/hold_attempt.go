package projects

import (
	"context"
	"encoding/hex"
	"io"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/copystate"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/format/checksums"
	"github.com/fedstore/fedstore/internal/server/core/catalog/listing"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
)

const (
	// attemptTimeout is how long an attempt may go without renewal before a core abandons it.
	attemptTimeout         = time.Minute
	attemptRenewalInterval = attemptTimeout / 6
	// maxHoldBatchPathBytes keeps a log entry of long paths small.
	maxHoldBatchPathBytes = 1 << 20
)

// proposeHolds returns the project's HoldSet once the local replica has applied command.
func proposeHolds(ctx context.Context, core *view.Core, command *pb.HoldCommand) (*pb.HoldSet, error) {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	message := &pb.DurabilityCommand{
		FormatVersion: keyspace.GetFormatVersion(core.Replica.GetVersion(raftgroup.Durability)),
		Command:       &pb.DurabilityCommand_ChangeHolds{ChangeHolds: command},
	}
	committed, err := core.Replica.Propose(ctx, consensus.Proposal{Group: raftgroup.Durability, Message: message})
	if err != nil {
		return nil, err
	}
	result := &pb.DurabilityResult{}
	if err := proto.Unmarshal(committed.Value, result); err != nil {
		return nil, err
	}
	return result.HoldSet, core.Replica.WaitApplied(ctx, raftgroup.Durability, committed.Index)
}

// holdBatch collects the files of one pb.HoldCommand.
type holdBatch struct {
	files     []*pb.FileVersion
	pathBytes int
}

// addFile reports whether the batch is full.
func (b *holdBatch) addFile(collectionID uint64, path, hash []byte) bool {
	b.files = append(b.files, &pb.FileVersion{CollectionId: collectionID, Path: path, Hash: hash})
	b.pathBytes += len(path)
	return len(b.files) == contentstate.MaxHoldBatchSize || b.pathBytes >= maxHoldBatchPathBytes
}

func (b *holdBatch) takeFiles() []*pb.FileVersion {
	files := b.files
	*b = holdBatch{}
	return files
}

// holdAttempt is an open pb.HoldAttempt, during which no hold of its project ends.
type holdAttempt struct {
	*view.Core
	projectID, id uint64
	batch         holdBatch
	renewalTime   time.Time
}

func openAttempt(ctx context.Context, core *view.Core, project *pb.Project) (*holdAttempt, error) {
	opening := &pb.HoldCommand_OpenAttempt{OpenAttempt: project.Name}
	set, err := proposeHolds(ctx, core, &pb.HoldCommand{ProjectId: project.Id, Command: opening})
	if err != nil {
		return nil, err
	}
	return &holdAttempt{Core: core, projectID: project.Id, id: set.Generation, renewalTime: time.Now()}, nil
}

// commitBatch also renews the attempt.
func (a *holdAttempt) commitBatch(ctx context.Context) error {
	addition := &pb.HoldCommand_AddHolds{AddHolds: &pb.HoldAddition{AttemptId: a.id, Files: a.batch.takeFiles()}}
	a.renewalTime = time.Now()
	_, err := proposeHolds(ctx, a.Core, &pb.HoldCommand{ProjectId: a.projectID, Command: addition})
	return err
}

func (a *holdAttempt) renewIfDue(ctx context.Context) error {
	if time.Since(a.renewalTime) < attemptRenewalInterval {
		return nil
	}
	return a.commitBatch(ctx)
}

// addHolds commits the holds that the readable items of resolved lack. It calls reportProgress for each page.
func (a *holdAttempt) addHolds(ctx context.Context, resolved *view.Resolution, reportProgress func() error) error {
	reader := a.Replica.GetReader(raftgroup.Durability)
	err := scanVersion(ctx, a.Core, resolved, func(entries []*pb.Entry) error {
		for _, entry := range entries {
			if entry.IsWithdrawn {
				continue
			}
			isHeld, err := contentstate.HasHold(reader, a.projectID, entry.File)
			if err == nil && !isHeld && a.batch.addFile(entry.File.CollectionId, entry.File.Path, entry.File.Hash) {
				err = a.commitBatch(ctx)
			}
			if err != nil {
				return err
			}
		}
		if err := a.renewIfDue(ctx); err != nil {
			return err
		}
		return reportProgress()
	})
	if err != nil || len(a.batch.files) == 0 {
		return err
	}
	return a.commitBatch(ctx)
}

// closeAttempt ends the attempt with id. Unless access has accepted it, it is aborted there first,
// because a delayed entry could otherwise freeze a version whose holds have ended.
func closeAttempt(ctx context.Context, core *view.Core, projectID, id uint64, isAccepted bool) error {
	if !isAccepted {
		aborted := &pb.AbandonedStages{ProjectId: projectID, StageIds: []uint64{id}}
		command := &pb.SharingCommand{Command: &pb.SharingCommand_AbandonStages{AbandonStages: aborted}}
		if _, _, err := core.ProposeSharing(ctx, nil, command); err != nil {
			return err
		}
	}
	end := &pb.HoldCommand_CloseAttempt{CloseAttempt: &pb.HoldAttemptEnd{AttemptId: id, IsAccepted: isAccepted}}
	_, err := proposeHolds(ctx, core, &pb.HoldCommand{ProjectId: projectID, Command: end})
	return err
}

// scanVersion visits the pages of all items of resolved, which the local replica must hold.
func scanVersion(ctx context.Context, core *view.Core, resolved *view.Resolution, visit func([]*pb.Entry) error) error {
	for listQuery := (&listing.Query{Recursive: true}); ctx.Err() == nil; {
		result, err := listing.ReadPage(core, resolved, listQuery)
		if err == nil {
			err = visit(result.Entries)
		}
		if err != nil || !result.IsFull {
			return err
		}
		listQuery.StartAfter = result.ResumeAfter
	}
	return ctx.Err()
}

// inspectVersion returns the tag that message would create. Unless message allows unprotected
// files, it passes them to send, which it calls for each page, and then fails. It always does so for withheld items.
func inspectVersion(
	ctx context.Context, core *view.Core, resolved *view.Resolution, message *pb.HoldProjectRequest, send func(*pb.HoldProjectProgress) error,
) (*pb.Tag, error) {
	manifest, unprotectedCount, withheldCount := checksums.NewWriter(io.Discard), 0, 0
	links := checksums.NewWriter(io.Discard)
	writersByType := map[pb.EntryType]*checksums.Writer{pb.EntryType_ENTRY_TYPE_FILE: manifest, pb.EntryType_ENTRY_TYPE_SYMLINK: links}
	err := scanVersion(ctx, core, resolved, func(entries []*pb.Entry) error {
		progress := &pb.HoldProjectProgress{}
		for _, entry := range entries {
			writer, hasContent := writersByType[entry.File.Type]
			if hasContent {
				if err := writer.AddFile(string(entry.Path), hex.EncodeToString(entry.File.Hash)); err != nil {
					return err
				}
			}
			if entry.IsWithheld {
				withheldCount++
				progress.Failures = append(progress.Failures, &pb.FileFailure{Path: entry.Path, Failure: entry.Failure})
			} else if state := copystate.ClassifyEntry(entry); hasContent && state != copystate.Saved && !entry.IsWithdrawn && !message.AllowUnprotected {
				unprotectedCount++
				failure := view.NewRefusal(errcode.Denied, "%s", state.Explain())
				progress.Failures = append(progress.Failures, &pb.FileFailure{Path: entry.Path, Failure: failure})
			}
		}
		return send(progress)
	})
	if err == nil && withheldCount > 0 {
		err = errcode.New(errcode.Denied, "project %q has withheld items (%d): confirm them with 'fedstore project add "+
			"--confirm-withheld', or remove them", resolved.Name, withheldCount)
	} else if err == nil && unprotectedCount > 0 {
		err = errcode.New(errcode.Denied, "project %q has unprotected files (%d): run 'fedstore protect %s:' first, "+
			"or pass --allow-unprotected", resolved.Name, unprotectedCount, resolved.Name)
	}
	tag := &pb.Tag{Name: message.Tag, ItemVersion: resolved.Project.ItemVersion}
	tag.FileCount, tag.ManifestHash = manifest.GetSummary()
	if core.Replica.GetVersion(raftgroup.Access) >= version.V5 {
		_, tag.LinkHash = links.GetSummary()
	}
	return tag, err
}

// holdProject tags or freezes the current version of a project.
func holdProject(
	ctx context.Context, r *view.Request, message *pb.HoldProjectRequest, send func(*pb.HoldProjectProgress) error,
) (*pb.SharingResult, *pb.Position, error) {
	resolved, _, err := listing.PrepareRead(ctx, r, message.Project, nil, &pb.Consistency{Linearizable: true})
	if err != nil {
		return nil, nil, err
	}
	if err := resolved.RequireProject(sharing.RoleOwner); err != nil {
		return nil, nil, err
	}
	result := &pb.SharingResult{Project: resolved.Project}
	if message.Tag != "" {
		result.Tag, err = sharing.FindEqualTag(r.Replica.GetReader(raftgroup.Access), resolved.Project, message.Tag)
	}
	// For a new hold, this pass spares a refusal its writes, and the one after the holds decides.
	if err == nil && (!message.AllowUnprotected || len(resolved.Withholding.Paths) > 0) {
		_, err = inspectVersion(ctx, r.Core, resolved, message, send)
	}
	if err != nil || result.Tag != nil || message.Tag == "" && resolved.Project.Frozen {
		return result, &pb.Position{Group: raftgroup.Access, Index: r.Replica.GetAppliedIndex(raftgroup.Access)}, err
	}
	attempt, err := openAttempt(ctx, r.Core, resolved.Project)
	if err != nil {
		return nil, nil, err
	}
	result, position, err := runAttempt(ctx, r, attempt, resolved, message, send)
	// The attempt may have held again what a withdrawal released just before it opened.
	isExact := err == nil && result.Project.HoldVersion == resolved.Project.HoldVersion
	// If this fails, the attempt expires.
	closeCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), view.MaxConsensusWait)
	defer cancel()
	_ = closeAttempt(closeCtx, r.Core, attempt.projectID, attempt.id, isExact)
	return result, position, err
}

func runAttempt(
	ctx context.Context, r *view.Request, attempt *holdAttempt, resolved *view.Resolution, message *pb.HoldProjectRequest,
	send func(*pb.HoldProjectProgress) error,
) (*pb.SharingResult, *pb.Position, error) {
	if err := attempt.addHolds(ctx, resolved, func() error { return send(&pb.HoldProjectProgress{}) }); err != nil {
		return nil, nil, err
	}
	tag, err := inspectVersion(ctx, r.Core, resolved, message, func(progress *pb.HoldProjectProgress) error {
		if err := attempt.renewIfDue(ctx); err != nil {
			return err
		}
		return send(progress)
	})
	if err != nil {
		return nil, nil, err
	}
	acceptance := &pb.SharingCommand_AcceptHold{AcceptHold: &pb.HeldVersion{AttemptId: attempt.id, Tag: tag}}
	return r.ProposeSharing(ctx, nil, r.NewCommand(message.Project, &pb.SharingCommand{Command: acceptance}))
}
