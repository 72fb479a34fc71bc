package listing

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/server/core/catalog/linktargets"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
	"github.com/fedstore/fedstore/internal/state/access/membership"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/index"
)

func (s *Service) GetName(ctx context.Context, message *pb.GetNameRequest) (*pb.NameInfo, error) {
	return view.ServeUnary(ctx, s.core, message, getName, pb.CatalogClient.GetName, view.ReaderRoles...)
}

func getName(ctx context.Context, r *view.Request, message *pb.GetNameRequest) (*pb.NameInfo, error) {
	if err := r.ApplyConsistency(ctx, message.Consistency, raftgroup.Access); err != nil {
		return nil, err
	}
	resolved, err := r.ResolveName(ctx, message.Name)
	if err != nil {
		return nil, err
	}
	info := &pb.NameInfo{}
	// A mirror needs the emptied collections, in order to delete their directories.
	var hidden []*pb.Collection
	if resolved.Project != nil && message.ListsWithheld {
		if hidden, err = r.ListHiddenCollections(ctx, resolved); err != nil {
			return nil, err
		}
	}
	for _, collection := range resolved.Collections {
		if !slices.Contains(hidden, collection) {
			info.Collections = append(info.Collections, view.RedactCollection(collection, resolved.User))
		}
	}
	if resolved.Guest != nil {
		info.Project = &pb.Project{Id: resolved.Project.Id, Name: resolved.Name, ItemVersion: resolved.Project.ItemVersion}
		return info, nil
	}
	if resolved.Project != nil {
		// The grants are read after the version, so they are never older than it.
		info.Project = proto.CloneOf(resolved.Project)
		info.Project.Grants, err = sharing.ListVisibleGrants(r.Replica.GetReader(raftgroup.Access), resolved.Access)
	}
	if err == nil && message.ListsWithheld {
		err = linktargets.ListWithheld(ctx, r, resolved, info)
	}
	if err == nil && message.ChecksScan && resolved.Project == nil {
		info.AwaitsScan, err = hasPendingScan(ctx, r, resolved.Collection, message.Consistency)
	}
	return info, err
}

func (s *Service) ListNames(ctx context.Context, consistency *pb.Consistency) (*pb.ListNamesResponse, error) {
	return view.ServeUnary(ctx, s.core, consistency, listNames, pb.CatalogClient.ListNames, view.ReaderRoles...)
}

func listNames(ctx context.Context, r *view.Request, consistency *pb.Consistency) (*pb.ListNamesResponse, error) {
	if err := r.ApplyConsistency(ctx, consistency, raftgroup.Access); err != nil {
		return nil, err
	}
	if err := r.CheckStaleness(); err != nil {
		return nil, err
	}
	user, err := r.GetCallerUser(ctx)
	if err != nil {
		return nil, err
	}
	stateView := r.Replica.OpenView(raftgroup.Access)
	defer stateView.Close()
	list, err := sharing.ListAccess(stateView, user)
	if err != nil {
		return nil, err
	}
	registry, err := membership.GetRegistry(stateView)
	if err != nil {
		return nil, err
	}
	response := &pb.ListNamesResponse{}
	for _, access := range list {
		// A restore may have revived a revoked grant, so a suspended name is listed only to its owner.
		if isSuspended, err := sharing.IsSuspended(stateView, registry.GetHistory(), access.GetID()); err != nil {
			return nil, err
		} else if isSuspended && access.Role != sharing.RoleOwner || view.IsHiddenFromAgent(r.Caller, access) {
			continue
		}
		if access.Project != nil {
			response.Projects = append(response.Projects, access.Project)
		} else {
			response.Collections = append(response.Collections, view.RedactCollection(access.Collection, user))
		}
	}
	return response, nil
}

func (s *Service) Stat(ctx context.Context, message *pb.StatRequest) (*pb.StatResponse, error) {
	return view.ServeUnary(ctx, s.core, message, s.reads.statPath, pb.CatalogClient.Stat, view.ReaderRoles...)
}

func StatPath(ctx context.Context, r *view.Request, message *pb.StatRequest) (*pb.StatResponse, error) {
	return (*readLimiter)(nil).statPath(ctx, r, message)
}

func (l *readLimiter) statPath(ctx context.Context, r *view.Request, message *pb.StatRequest) (*pb.StatResponse, error) {
	resolved, confirmedTime, err := PrepareRead(ctx, r, message.Name, message.Path, message.Consistency)
	if err != nil {
		return nil, err
	}
	var entry *pb.Entry
	err = l.runRead(ctx, r, func() (err error) {
		entry, err = findEntry(r.Core, resolved, message.Path)
		return err
	})
	if err := cmp.Or(r.CheckAccessAfterRead(ctx, resolved), err); err != nil {
		return nil, err
	}
	if entry == nil {
		absent := &Query{Path: message.Path}
		return nil, cmp.Or(absent.requireWholeIndex(r.Core, resolved), explainAbsence(r, resolved, absent))
	}
	return &pb.StatResponse{Entry: entry, StalenessNs: int64(time.Since(confirmedTime))}, nil
}

// findEntry returns the file or directory at path, or nil.
func findEntry(core *view.Core, resolved *view.Resolution, path []byte) (*pb.Entry, error) {
	if len(path) == 0 {
		return statDirectory(core, resolved, nil)
	}
	if collection := resolved.Collection; collection != nil && !collection.Unpublished {
		file, err := index.GetEntry(core.Replica.GetCachedReader(raftgroup.GetIndexID(collection.Shard)), collection.Id, path)
		if err != nil {
			return nil, err
		}
		// An empty directory may have archived files.
		if file != nil && !file.Type.IsDirectory() {
			durableCopy, err := contentstate.GetCopy(core.Replica.GetCachedReader(raftgroup.Durability), collection.Id, path, file.Hash)
			entry := newEntry(file, file.Hash, durableCopy, false)
			entry.Path = path
			if durableCopy != nil && err == nil {
				manifests := core.Replica.GetCachedReader(raftgroup.Durability)
				references := contentstate.NewReferenceReader(manifests, collection.Id)
				lifetimes := pinnedLifetimes{server: core, collection: collection}
				err = errors.Join(describeCopy(entry, durableCopy, references, &lifetimes, core.NewLossDetector),
					setBlobRegion(entry, durableCopy, manifests, func() (bool, error) {
						return contentstate.HasSeveralRegions(manifests, collection.Id)
					}),
					references.Close(), lifetimes.Close())
			}
			return entry, err
		}
	}
	first, err := ReadPage(core, resolved, &Query{Path: path, Recursive: true, MaxPathCount: 1, isForReader: true})
	switch {
	case err != nil || len(first.Entries) == 0:
		return nil, err
	case len(first.Entries[0].Path) > len(path):
		return statDirectory(core, resolved, path)
	default:
		return first.Entries[0], nil
	}
}

func (s *Service) List(message *pb.ListRequest, stream grpc.ServerStreamingServer[pb.ListPage]) error {
	return view.ServeStream(s.core, message, stream, listEntries, pb.CatalogClient.List)
}

func listEntries(ctx context.Context, r *view.Request, message *pb.ListRequest, send func(*pb.ListPage) error) error {
	listQuery := &Query{Path: message.Path, StartAfter: message.StartAfter, Recursive: message.Recursive, IncludeVersions: message.IncludeVersions, isForProtect: message.IsForProtect}
	listQuery.IncludeParents = message.IncludeParentDirectories && message.Recursive
	listQuery.Version, listQuery.AtNanos, listQuery.SnapshotID = message.Version, message.AtNs, message.SnapshotId
	listQuery.requiresScannedIndex = message.RequiresScannedIndex
	listQuery.omitsFilelessDirectories = message.OmitsFilelessDirectories && !message.IncludeVersions && !listQuery.SelectsSnapshot()
	if message.Recursive {
		listQuery.prefilter, listQuery.baselineID = newPrefilter(message.Prefilter), message.BaselineSnapshotId
		listQuery.skipFileCount = message.SkipFileCount
	}
	markChainLinks := newChainLinkMarker(ctx, r, message.Path)
	return ScanPages(ctx, r, message.Name, message.Consistency, listQuery, func(resolved *view.Resolution, confirmedTime time.Time, result *Page) error {
		if message.MarksChainLinks && resolved.Project != nil {
			if err := markChainLinks(resolved, result.Entries); err != nil {
				return err
			}
		}
		if message.IncludeLinkTargets {
			if err := linktargets.SetLinkTargets(r.Core, resolved, result.Entries); err != nil {
				return err
			}
		}
		regionCheck, err := checkRegion(r.Core, resolved.SelectCollections(message.Path), result.Entries, message.RequiredRegion)
		if err != nil {
			return err
		}
		// A last page without entries skips files but leaves ResumeAfter, from which the count must still apply.
		if !bytes.Equal(message.StartAfter, result.ResumeAfter) {
			message.SkipFileCount = listQuery.skipFileCount
		}
		message.StartAfter, message.Version = result.ResumeAfter, listQuery.Version
		return send(&pb.ListPage{
			Entries: result.Entries, StalenessNs: int64(time.Since(confirmedTime)), ResumeAfter: result.ResumeAfter,
			Version: listQuery.Version, RegionCheck: regionCheck, HasChanges: listQuery.baselineID != nil, SkipFileCount: message.SkipFileCount,
		})
	})
}
