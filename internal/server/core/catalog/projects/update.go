package projects

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/fedstore/fedstore/internal/base/commandorder"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/server/core/catalog/linktargets"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
	"github.com/fedstore/fedstore/internal/state/durability/jobstate"
	"github.com/fedstore/fedstore/internal/state/index"
)

// UpdateItems returns a failure as its error, because clients of version 1 ignore the failures of an update.
func (s *Service) UpdateItems(ctx context.Context, message *pb.ProjectRequest) (*pb.ProjectResponse, error) {
	response, err := view.ServeUnary(ctx, s.core, message, updateItems, pb.CatalogClient.UpdateItems,
		principal.RoleUser)
	if failures := response.GetFailures(); len(failures) > 0 {
		failure := errcode.FromFailure(failures[0].Failure)
		return nil, errcode.New(errcode.Get(failure), "%q: %w", failures[0].Path, failure)
	}
	return response, err
}

// updateItems applies the rules of the caller's own published collections.
func updateItems(ctx context.Context, r *view.Request, message *pb.ProjectRequest) (*pb.ProjectResponse, error) {
	if len(message.Paths) > 0 {
		return nil, errcode.New(errcode.Invalid, "an update has %d paths, expected none: it covers the whole project",
			len(message.Paths))
	}
	// An update that finds no difference publishes nothing, so nothing else would detect a stale project.
	if err := r.ConfirmGroups(ctx, raftgroup.Access); err != nil {
		return nil, err
	}
	planned, err := beginItemChange(ctx, r, message, 0)
	if err != nil {
		return nil, err
	}
	scans := newScanPlan(message)
	err = planned.visitUpdatedSources(ctx, func(source *itemSource) error { return source.planUpdateScan(ctx, scans) })
	if err = errors.Join(err, planned.closeSources()); err != nil {
		return nil, err
	}
	if command := commandorder.GetCommand(ctx); command != nil {
		var paths [][]byte
		for _, scan := range scans.scans {
			for _, path := range slices.Concat(scan.batches...) {
				paths = append(paths, names.JoinProjectPath(scan.collection.Name, path))
			}
		}
		command.SetUpdatedPaths(paths)
	}
	if err := runScans(ctx, r, scans); err != nil {
		return nil, err
	}
	return runItemChange(ctx, r, message, func(c *itemChange) error {
		return c.stageUpdates(ctx, planned.resolved.Collections)
	})
}

// stageUpdates takes the project's collections as they were when the scans were planned. It leaves out one that was
// unpublished then or has been since, because a later publish may not have indexed all its files yet.
func (c *itemChange) stageUpdates(ctx context.Context, planned []*pb.Collection) error {
	c.mirroring.IsUpdate = true
	if err := c.reportSkippedCollections(ctx); err != nil {
		return err
	}
	var sources []*itemSource
	err := c.visitUpdatedSources(ctx, func(source *itemSource) error {
		i := slices.IndexFunc(planned, func(known *pb.Collection) bool { return known.Id == source.collection.Id })
		if i < 0 {
			return nil
		}
		if isLater, err := source.hasLaterIndex(planned[i]); planned[i].Unpublished || isLater || err != nil {
			c.Progress.AddWarning([]byte(source.collection.Name), "not updated, because it was published again during the update")
			return err
		}
		if sources = append(sources, source); c.message.JobId == 0 {
			return nil
		}
		return source.openScheduledUpdate()
	})
	if err != nil {
		return err
	}
	for _, source := range sources {
		if err := source.stageUpdate(ctx); err != nil {
			return err
		}
	}
	for _, source := range sources {
		if err := source.recordDuplicates(ctx); err != nil {
			return err
		}
	}
	return nil
}

// hasLaterIndex reports whether any entries of s.view are from a publish after the state planned of its collection.
func (s *itemSource) hasLaterIndex(planned *pb.Collection) (bool, error) {
	incarnation, err := index.GetIncarnation(s.view, planned)
	return incarnation > planned.Incarnation || incarnation == planned.Incarnation && planned.Unpublished, err
}

func (c *itemChange) visitUpdatedSources(ctx context.Context, visit func(*itemSource) error) error {
	for _, collection := range c.resolved.Collections {
		if collection.Owner != c.resolved.User || collection.Unpublished {
			continue
		}
		source, err := c.openSource(ctx, collection)
		if err != nil {
			return err
		}
		if err := source.inferLegacyRules(); err != nil {
			return err
		}
		if err := visit(source); err != nil {
			return err
		}
	}
	return nil
}

func newSubtrees(roots ...[]string) linktargets.Subtrees {
	set := linktargets.Subtrees{}
	for _, root := range slices.Concat(roots...) {
		set[root] = true
	}
	return set
}

// planUpdateScan adds the directories and the named files that an update compares.
func (s *itemSource) planUpdateScan(ctx context.Context, scans *scanPlan) (err error) {
	roots := newSubtrees(s.pathRules.ListRoots(pb.PathRuleKind_PATH_RULE_KIND_MIRRORED),
		s.pathRules.ListRoots(pb.PathRuleKind_PATH_RULE_KIND_LEGACY))
	for root := range roots {
		scans.addPath(s.collection, []byte(root))
	}
	if roots[""] {
		return nil
	}
	items, err := s.openItems(nil)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, items.Close()) }()
	for path, found := items.Seek(nil); found && ctx.Err() == nil; {
		s.Progress.AddWork()
		next := names.AppendSuccessor(nil, path)
		if root, isCovered := roots.FindRoot(path); isCovered && len(root) < len(path) {
			next = names.AppendSubtreeEnd(nil, root)
		} else if kind, _, _ := s.pathRules.GetRule(path); !isCovered && kind != pb.PathRuleKind_PATH_RULE_KIND_FIXED {
			scans.addPath(s.collection, bytes.Clone(path))
		}
		path, found = items.Seek(next)
	}
	return ctx.Err()
}

func (s *itemSource) stageUpdate(ctx context.Context) error {
	divergedRoots, err := s.findDivergedLegacyRoots()
	if err != nil {
		return err
	}
	// A schedule's update takes no version from a path that its run has left out.
	var exclusions *jobstate.Exclusions
	if s.message.JobId != 0 && s.message.JobCollectionId == s.collection.Id {
		if exclusions, err = jobstate.LoadExclusions(s.Replica.GetReader(raftgroup.Durability), s.collection.Id); err != nil {
			return err
		}
	}
	getPolicy := func(path []byte) mergePolicy {
		if exclusions.ExcludesSubtree(path) {
			s.mayWithholdEntries = true
			return policyKeep
		}
		if s.pathRules.IsMirrored(path) {
			return policyMirror
		}
		kind, _, _ := s.pathRules.GetRule(path)
		if _, isDiverged := divergedRoots.FindRoot(path); isDiverged || kind == pb.PathRuleKind_PATH_RULE_KIND_FIXED {
			return policyKeep
		}
		return policyRefresh
	}
	selected := &selector{collectionName: s.collection.Name, isMatched: true}
	err = s.mergeItems(ctx, selected, getPolicy, func(merge *itemMerge) error {
		for _, run := range s.listMirroredRuns() {
			if err := merge.addEntries(ctx, run); err != nil {
				return err
			}
		}
		return nil
	})
	if selected.hasChanges || selected.hasLinks {
		s.selectors = append(s.selectors, selected)
	}
	return err
}

func (s *itemSource) listMirroredRuns() []*pb.IndexRun {
	return listRuns(newSubtrees(s.pathRules.ListRoots(pb.PathRuleKind_PATH_RULE_KIND_MIRRORED)))
}

// listRuns returns disjoint runs, in path order, that cover roots. A root and the paths beneath it are two runs,
// because "a.txt" sorts between "a" and "a/b".
func listRuns(roots linktargets.Subtrees) []*pb.IndexRun {
	if roots[""] {
		return []*pb.IndexRun{{}}
	}
	var runs []*pb.IndexRun
	for member := range roots {
		if root, _ := roots.FindRoot([]byte(member)); len(root) == len(member) {
			runs = append(runs, &pb.IndexRun{Prefix: root, End: names.AppendSuccessor(nil, root), Start: root},
				&pb.IndexRun{Prefix: root, Start: []byte(member + "/")})
		}
	}
	slices.SortFunc(runs, func(a, b *pb.IndexRun) int { return bytes.Compare(a.Start, b.Start) })
	return runs
}
