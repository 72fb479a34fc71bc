package collections

import (
	"context"
	"os"
	"path/filepath"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
	"github.com/fedstore/fedstore/internal/server/agent/protect"
)

// maxMoveProbeCount bounds the lookups that precede a move, which report no progress, to seconds on a cold disk.
const maxMoveProbeCount = 1024

// RegisterMove binds the collection of request to this agent and root. The same log entry adds the request's
// exclusions, so that no background scan precedes them. It follows CheckMove, and requires the collection's update lock.
func (r *Registry) RegisterMove(
	ctx context.Context, request *pb.PublishRequest, root string, reportPosition func(_ *pb.Position, isCreated bool),
) error {
	state := r.GetState(request.Name)
	lost, err := r.readLostOptions(ctx, request.Name)
	if err != nil {
		return err
	}
	excludes := slices.Concat(lost.GetExcludes(), listAddedExclusions(request, &pb.Collection{}))
	if lostRoot := string(lost.GetRoot()); lostRoot != root {
		excludes = append(excludes, names.ListRelativeExclusions(lostRoot, lost.GetExcludes())...)
	}
	response, err := r.Publishing.RegisterCollection(ctx, &pb.RegisterCollectionRequest{
		Name: request.Name, Root: []byte(root), Excludes: excludes, Moves: true, ChangesOptions: true,
	})
	if err == nil && lost != nil && r.IsRegionNarrower(lost.Region, response.Collection.Region) {
		var narrowed *pb.RegisterCollectionResponse
		narrowed, err = r.Publishing.RegisterCollection(ctx,
			&pb.RegisterCollectionRequest{Name: request.Name, Root: []byte(root), Region: lost.Region})
		response.Collection, response.Position = narrowed.GetCollection(), narrowed.GetPosition()
	}
	if state.isRegistrationUnconfirmed = err != nil; err != nil {
		return err
	}
	state.LostCollection.Store(nil)
	state.registrationError.Store(nil)
	r.recordRegistrations(response.Position.GetIndex(), response.Collection)
	r.SetCollection(response.Collection, r.Runtime.Config.GetRescanInterval())
	reportPosition(response.Position, response.Created)
	return nil
}

// readLostOptions returns the recorded collection with name if it precedes a restore, and has not moved to another agent
// since. Otherwise it returns nil.
func (r *Registry) readLostOptions(ctx context.Context, name string) (*pb.Collection, error) {
	record, err := r.readRegistrations()
	if err != nil || record.Registrations[name] == nil {
		return nil, err
	}
	if err := r.Runtime.Core.RefreshRegistry(ctx); err != nil {
		return nil, errcode.FromRPC(err)
	}
	known, registry := record.Registrations[name], r.Runtime.Trust.GetRegistry()
	if raftgroup.IsSameHistory(known.LogIndex, registry.GetVersion()) || hasMovedAway(registry, known.Collection) {
		return nil, nil
	}
	return known.Collection, nil
}

// hasMovedAway reports whether registry lists a later move of recorded.
func hasMovedAway(registry *pb.SiteRegistry, recorded *pb.Collection) bool {
	return slices.ContainsFunc(registry.GetNameChanges(), func(change *pb.NameChange) bool {
		return change.NameId == recorded.GetId() && change.MoveCount > recorded.GetMoveCount()
	})
}

// CheckMove applies checkMoveTarget, unless request confirms deletions, or the collection has no entries or is there already.
func (r *Registry) CheckMove(ctx context.Context, request *pb.PublishRequest, root string) error {
	// A core of an earlier release would ignore Moves, and replace the exclusions.
	if active := version.Decode(r.Runtime.Trust.GetRegistry().GetFederationVersion()); active < version.V4 {
		return errcode.New(errcode.Unavailable, "--move needs federation version %d, but version %d is active", version.V4, active)
	}
	lookup := &pb.GetNameRequest{Name: request.Name, Consistency: &pb.Consistency{Linearizable: true}}
	info, err := protect.CallCore(ctx, r.Catalog.GetName, lookup)
	if errcode.IsRefusal(err) || info.GetProject() != nil {
		return nil // The registration reports it.
	} else if err != nil {
		return errcode.FromRPC(err)
	}
	current := info.Collections[0]
	if request.ConfirmDeletions || current.Unpublished || r.isAgentOf(current) && string(current.Root) == root {
		return nil
	}
	return r.checkMoveTarget(ctx, request, root)
}

// checkMoveTarget fails if root lacks more than half of the first indexed files that request does not exclude. A move to
// a mistaken directory would end all reads from the origin, and index files that the exclusions were meant to cover.
func (r *Registry) checkMoveTarget(ctx context.Context, request *pb.PublishRequest, root string) error {
	filter, err := dataset.NewFilter(root, request.Excludes, nil)
	if err != nil {
		return err
	}
	var paths []string
	entryCount := 0
	for entry, err := range r.ListEntries(ctx, &pb.ListRequest{Name: request.Name}) {
		if err != nil {
			return err
		}
		if path := string(entry.Path); !entry.File.Type.IsDirectory() && !filter.CoversEntry(path, false) {
			paths = append(paths, path)
		}
		if entryCount++; entryCount == maxMoveProbeCount {
			break
		}
	}
	defer r.GetState(request.Name).FileCalls.BeginCall(root).End()
	probedCount := len(paths)
	absentPaths := slices.DeleteFunc(paths, func(path string) bool {
		_, err := os.Lstat(filepath.Join(root, path))
		return !dataset.IsAbsent(err) // The scan reports any other error.
	})
	if 2*len(absentPaths) <= probedCount {
		return nil
	}
	return errcode.New(errcode.Conflict, "collection %q was not moved, because %q lacks %d of its first %d files, such as %q: "+
		"copy them there, or pass --confirm-deletions", request.Name, root, len(absentPaths), probedCount, absentPaths[0])
}

// markMovedCollections stops the work on those of known that the core no longer lists for this agent. known was read
// before listed, and a collection that has been registered since is not among them. A moved collection then counts as
// transferred and unpublished.
func (r *Registry) markMovedCollections(known map[uint64]*pb.Collection, listed []*pb.Collection) {
	for _, collection := range listed {
		delete(known, collection.Id)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for id, collection := range known {
		if r.collections[id] == collection {
			moved := proto.CloneOf(collection)
			moved.Owner, moved.Unpublished = "", true
			r.setCollectionLocked(moved, 0)
		}
	}
}
