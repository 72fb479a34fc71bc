package agent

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

// moveCollection binds the collection of request to this agent and root. The same log entry adds the request's
// exclusions, so that no background scan precedes them.
func (u *updater) moveCollection(ctx context.Context, request *pb.PublishRequest, root string, reporter *publishReporter) error {
	a := u.agent
	// A core of an earlier release would ignore Moves, and replace the exclusions.
	if active := version.Decode(a.runtime.Trust.GetDirectory().GetFederationVersion()); active < version.V4 {
		return errcode.New(errcode.Unavailable, "--move needs federation version %d, but version %d is active", version.V4, active)
	}
	if err := u.checkMove(ctx, request, root); err != nil {
		return err
	}
	if monitor := a.getMonitor(u.name); monitor != nil {
		monitor.interruptRound()
	}
	unlock, err := u.acquireLock(ctx)
	if err != nil {
		return err
	}
	defer unlock()
	lost, err := a.readLostOptions(ctx, u.name)
	if err != nil {
		return err
	}
	excludes := slices.Concat(lost.GetExcludes(), listAddedExclusions(request, &pb.Collection{}))
	if lostRoot := string(lost.GetRoot()); lostRoot != root {
		excludes = append(excludes, names.ListRelativeExclusions(lostRoot, lost.GetExcludes())...)
	}
	response, err := a.publishing.RegisterCollection(ctx, &pb.RegisterCollectionRequest{
		Name: u.name, Root: []byte(root), Excludes: excludes, Moves: true, ChangesOptions: true,
	})
	if err == nil && lost != nil && a.isRegionNarrower(lost.Region, response.Collection.Region) {
		var narrowed *pb.RegisterCollectionResponse
		narrowed, err = a.publishing.RegisterCollection(ctx,
			&pb.RegisterCollectionRequest{Name: u.name, Root: []byte(root), Region: lost.Region})
		response.Collection, response.Position = narrowed.GetCollection(), narrowed.GetPosition()
	}
	if u.isRegistrationUnconfirmed = err != nil; err != nil {
		// The move may have committed, and readers then need this agent even if the command is not repeated.
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.startBackground(func(ctx context.Context) { _ = u.runExclusive(ctx, func(*epoch) error { return nil }) })
		return err
	}
	u.lostCollection.Store(nil)
	u.registrationError.Store(nil)
	a.recordRegistrations(response.Position.GetIndex(), response.Collection)
	a.setCollection(response.Collection, a.runtime.Config.GetRescanInterval())
	reporter.addPosition(response.Position, response.Created)
	return nil
}

// readLostOptions returns the recorded collection with name if it precedes a restore, and has not moved to another agent
// since. Otherwise it returns nil.
func (a *agent) readLostOptions(ctx context.Context, name string) (*pb.Collection, error) {
	record := &pb.AgentRegistrations{}
	if err := a.readRecord(registrationsFileName, record); err != nil || record.Registrations[name] == nil {
		return nil, err
	}
	if err := a.runtime.Core.RefreshDirectory(ctx); err != nil {
		return nil, errcode.FromRPC(err)
	}
	known, directory := record.Registrations[name], a.runtime.Trust.GetDirectory()
	if raftgroup.IsSameHistory(known.LogIndex, directory.GetVersion()) || hasMovedAway(directory, known.Collection) {
		return nil, nil
	}
	return known.Collection, nil
}

// hasMovedAway reports whether directory lists a later move of recorded.
func hasMovedAway(directory *pb.Directory, recorded *pb.Collection) bool {
	return slices.ContainsFunc(directory.GetNameChanges(), func(change *pb.NameChange) bool {
		return change.NameId == recorded.GetId() && change.MoveCount > recorded.GetMoveCount()
	})
}

// checkMove applies checkMoveTarget, unless request confirms deletions, or the collection has no entries or is there already.
func (u *updater) checkMove(ctx context.Context, request *pb.PublishRequest, root string) error {
	a := u.agent
	lookup := &pb.GetNameRequest{Name: u.name, Consistency: &pb.Consistency{Linearizable: true}}
	info, err := protect.CallCore(ctx, a.catalog.GetName, lookup)
	if errcode.IsRefusal(err) || info.GetProject() != nil {
		return nil // The registration reports it.
	} else if err != nil {
		return errcode.FromRPC(err)
	}
	current := info.Collections[0]
	if request.ConfirmDeletions || current.Unpublished || a.isAgentOf(current) && string(current.Root) == root {
		return nil
	}
	return u.checkMoveTarget(ctx, root, request.Excludes)
}

// checkMoveTarget fails if root lacks more than half of the first indexed files that excludes do not match. A move to
// a mistaken directory would end all reads from the origin, and index files that the exclusions were meant to cover.
func (u *updater) checkMoveTarget(ctx context.Context, root string, excludes []string) error {
	filter, err := dataset.NewFilter(root, excludes, nil)
	if err != nil {
		return err
	}
	var paths []string
	entryCount := 0
	for entry, err := range u.agent.listEntries(ctx, &pb.ListRequest{Name: u.name}) {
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
	defer u.fileCalls.BeginCall(root).End()
	probedCount := len(paths)
	absentPaths := slices.DeleteFunc(paths, func(path string) bool {
		_, err := os.Lstat(filepath.Join(root, path))
		return !dataset.IsAbsent(err) // The scan reports any other error.
	})
	if 2*len(absentPaths) <= probedCount {
		return nil
	}
	return errcode.New(errcode.Conflict, "collection %q was not moved, because %q lacks %d of its first %d files, such as %q: "+
		"copy them there, or pass --confirm-deletions", u.name, root, len(absentPaths), probedCount, absentPaths[0])
}

// markMovedCollections stops the work on those of known that the core no longer lists for this agent. known was read
// before listed, and a collection that has been registered since is not among them. A moved collection then counts as
// transferred and unpublished.
func (a *agent) markMovedCollections(known map[uint64]*pb.Collection, listed []*pb.Collection) {
	for _, collection := range listed {
		delete(known, collection.Id)
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for id, collection := range known {
		if a.collections[id] == collection {
			moved := proto.CloneOf(collection)
			moved.Owner, moved.Unpublished = "", true
			a.setCollectionLocked(moved, 0)
		}
	}
}
