package projects

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/index"
)

const holdInterval = 2 * time.Second

// maintainHolds makes the holds equal to the items of frozen projects and tags, if this core leads
// the durability group. It abandons the attempts that were last renewed before cutoff.
func maintainHolds(ctx context.Context, core *view.Core, cutoff time.Time) error {
	if !core.Replica.IsLeader(raftgroup.Durability) {
		return nil
	}
	errs := []error{completeHolds(ctx, core)}
	sets, err := contentstate.ListHoldSets(core.Replica.GetReader(raftgroup.Durability))
	for _, set := range sets {
		for _, attempt := range set.Attempts {
			if attempt.RenewedNs < cutoff.UnixNano() || kv.IsFutureTime(attempt.RenewedNs, core.Replica.GetUnixNanos()) {
				errs = append(errs, closeAttempt(ctx, core, set.ProjectId, attempt.Id, false))
			}
		}
		project, err := sharing.FindProject(core.Replica.GetReader(raftgroup.Access), set.ProjectId)
		isOutdated := set.HasAbandonedHolds || set.HoldVersion != project.GetHoldVersion() ||
			!sharing.NeedsHolds(project) && len(set.CollectionIds) > 0
		if err == nil && isOutdated {
			err = endHolds(ctx, &view.Request{Core: core}, set.ProjectId, nil)
		}
		// A conflict means that an attempt is open, after which the next pass continues.
		if errcode.Get(err) != errcode.Conflict {
			errs = append(errs, err)
		}
	}
	return errors.Join(append(errs, err)...)
}

// completeHolds gives every frozen project and tag its holds after the activation or a restore, and
// then lets released copies expire again.
func completeHolds(ctx context.Context, core *view.Core) error {
	header, err := keyspace.GetHeader(core.Replica.GetReader(raftgroup.Durability))
	if err != nil || !header.AreHoldsIncomplete {
		return err
	}
	r := &view.Request{Core: core}
	if err := r.ConfirmGroups(ctx, raftgroup.Access); err != nil {
		return err
	}
	projects, err := sharing.ListProjects(core.Replica.GetReader(raftgroup.Access), sharing.NeedsHolds)
	if err != nil {
		return err
	}
	for _, project := range projects {
		attempt, err := openAttempt(ctx, core, project)
		if err != nil {
			return err
		}
		// An attempt that is not accepted makes the next pass end the holds that no view needs.
		if err := errors.Join(holdViews(ctx, r, attempt), closeAttempt(ctx, core, project.Id, attempt.id, false)); err != nil {
			return err
		}
	}
	_, err = proposeHolds(ctx, core, &pb.HoldCommand{Command: &pb.HoldCommand_ConfirmComplete{ConfirmComplete: &pb.Empty{}}})
	return err
}

func holdViews(ctx context.Context, r *view.Request, attempt *holdAttempt) error {
	_, views, err := loadHeldViews(ctx, r, attempt.projectID)
	if err != nil {
		return err
	}
	for _, resolved := range views {
		if err := attempt.addHolds(ctx, resolved, ctx.Err); err != nil {
			return err
		}
	}
	return nil
}

// loadHeldViews returns a project, or nil, with its frozen version and its tags, whose items the local
// replica then holds.
func loadHeldViews(ctx context.Context, r *view.Request, projectID uint64) (*pb.Project, []*view.Resolution, error) {
	project, views, err := r.Resolutions.ResolveHeldViews(ctx, projectID, r.Progress)
	if err != nil || len(views) == 0 {
		return project, nil, err
	}
	return project, views, r.WaitForItems(ctx, project, view.AppendShardGroups(nil, views[0].Collections))
}

// endHolds ends the holds of a project that neither its frozen version nor a tag needs: those within
// selectors, or all if there is no selector. It fails with errcode.Conflict during a freeze or tag.
func endHolds(ctx context.Context, r *view.Request, projectID uint64, selectors []*selector) error {
	set, err := contentstate.GetHoldSet(r.Replica.GetReader(raftgroup.Durability), projectID)
	if err != nil || set == nil {
		return err
	}
	if len(set.Attempts) > 0 {
		return errcode.New(errcode.Conflict, "project %q is being frozen or tagged", set.ProjectName)
	}
	// A read that starts now has the outcome of every attempt up to set.Generation.
	r = &view.Request{Core: r.Core}
	if err := r.ConfirmGroups(ctx, raftgroup.Access); err != nil {
		return err
	}
	project, views, err := loadHeldViews(ctx, r, projectID)
	if err != nil {
		return err
	}
	var batch holdBatch
	commitBatch := func(holdVersion *uint64) error {
		removal := &pb.HoldRemoval{Generation: set.Generation, Files: batch.takeFiles(), HoldVersion: holdVersion}
		removal.RetentionPeriodNs = r.Runtime.Trust.GetRegistry().GetRetentionPeriodNs()
		command := &pb.HoldCommand{ProjectId: projectID, Command: &pb.HoldCommand_RemoveHolds{RemoveHolds: removal}}
		_, err := proposeHolds(ctx, r.Core, command)
		return err
	}
	for _, collectionID := range set.CollectionIds {
		err := scanUnneededHolds(r.Core, projectID, collectionID, views, selectors, func(path, hash []byte) error {
			if batch.addFile(collectionID, bytes.Clone(path), bytes.Clone(hash)) {
				return commitBatch(nil)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	switch {
	case selectors == nil:
		return commitBatch(new(project.GetHoldVersion()))
	case len(batch.files) > 0:
		return commitBatch(nil)
	}
	return nil
}

// scanUnneededHolds visits the holds in one collection that are not a readable item of any of views.
func scanUnneededHolds(
	core *view.Core, projectID, collectionID uint64, views []*view.Resolution, selectors []*selector, visit func(path, hash []byte) error,
) (err error) {
	var cursors []*index.ItemCursor
	defer func() {
		for _, cursor := range cursors {
			err = errors.Join(err, cursor.Close())
		}
	}()
	var collection *pb.Collection
	for _, resolved := range views {
		if collection = resolved.FindCollection(collectionID); collection == nil {
			break
		}
		cursor, err := index.NewItemCursor(core.GetShardReader(collection), projectID, collectionID, nil, resolved.Visibility)
		if err != nil {
			return err
		}
		cursors = append(cursors, cursor)
	}
	// The target of a withdrawn link can be anywhere in the collection.
	if selectors == nil || slices.ContainsFunc(views, func(stateView *view.Resolution) bool { return stateView.Visibility.HasOrphans }) {
		selectors = []*selector{{collectionName: collection.GetName()}}
	}
	isOutside := func(selected *selector) bool {
		return selected.parent != nil || selected.collectionName != collection.GetName()
	}
	reader := core.Replica.GetReader(raftgroup.Durability)
	for _, selected := range slices.DeleteFunc(slices.Clone(selectors), isOutside) {
		err := contentstate.ScanHolds(reader, projectID, collectionID, selected.path, func(path, hash []byte) error {
			for _, cursor := range cursors {
				if pinnedHash, err := cursor.FindHash(path); err != nil || bytes.Equal(pinnedHash, hash) {
					return err
				}
			}
			return visit(path, hash)
		})
		if err != nil {
			return err
		}
	}
	return nil
}
