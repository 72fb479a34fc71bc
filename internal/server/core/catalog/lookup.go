package catalog

import (
	"context"
	"errors"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/state/access/membership"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
	"github.com/fedstore/fedstore/internal/state/durability"
	"github.com/fedstore/fedstore/internal/state/index"
)

// maxReplyBatchBytes bounds the replies that a lookup connection holds back for one write.
const maxReplyBatchBytes = 16 << 10

func (s *server) GetName(ctx context.Context, message *pb.GetNameRequest) (*pb.NameInfo, error) {
	return serveUnary(ctx, s, message, (*request).getName, pb.CatalogClient.GetName, readerRoles...)
}

func (r *request) getName(ctx context.Context, message *pb.GetNameRequest) (*pb.NameInfo, error) {
	if err := r.applyConsistency(ctx, message.Consistency, raftgroup.Access); err != nil {
		return nil, err
	}
	resolved, err := r.resolveName(ctx, message.Name)
	if err != nil {
		return nil, err
	}
	info := &pb.NameInfo{}
	for _, collection := range resolved.collections {
		info.Collections = append(info.Collections, redactCollection(collection, resolved.User))
	}
	if resolved.Project != nil {
		// The grants are read after the version, so they are never older than it.
		info.Project = proto.CloneOf(resolved.Project)
		info.Project.Grants, err = sharing.ListGrants(r.replica.GetReader(raftgroup.Access), resolved.Project.Id)
	}
	if err == nil && message.ListsWithheld {
		err = r.listWithheld(ctx, resolved, info)
	}
	return info, err
}

func (s *server) ListNames(ctx context.Context, consistency *pb.Consistency) (*pb.ListNamesResponse, error) {
	return serveUnary(ctx, s, consistency, (*request).listNames, pb.CatalogClient.ListNames, readerRoles...)
}

func (r *request) listNames(ctx context.Context, consistency *pb.Consistency) (*pb.ListNamesResponse, error) {
	if err := r.applyConsistency(ctx, consistency, raftgroup.Access); err != nil {
		return nil, err
	}
	if err := r.checkStaleness(); err != nil {
		return nil, err
	}
	user, err := r.getCallerUser(ctx)
	if err != nil {
		return nil, err
	}
	view := r.replica.OpenView(raftgroup.Access)
	defer view.Close()
	list, err := sharing.ListAccess(view, user)
	if err != nil {
		return nil, err
	}
	directory, err := membership.GetDirectory(view)
	if err != nil {
		return nil, err
	}
	response := &pb.ListNamesResponse{}
	for _, access := range list {
		// A restore may have revived a revoked grant, so a suspended name is listed only to its owner.
		if isSuspended, err := sharing.IsSuspended(view, directory.GetHistory(), access.GetID()); err != nil {
			return nil, err
		} else if isSuspended && access.Role != sharing.RoleOwner {
			continue
		}
		if access.Project != nil {
			response.Projects = append(response.Projects, access.Project)
		} else {
			response.Collections = append(response.Collections, access.Collection)
		}
	}
	return response, nil
}

func (r *request) getCallerUser(ctx context.Context) (user string, err error) {
	err = r.checkAccess(ctx, func() error {
		user, err = getUser(r.replica.GetReader(raftgroup.Access), r.caller)
		return err
	})
	return user, err
}

func (s *server) Stat(ctx context.Context, message *pb.StatRequest) (*pb.StatResponse, error) {
	return serveUnary(ctx, s, message, (*request).statPath, pb.CatalogClient.Stat, readerRoles...)
}

// serveLookups answers the StatRequests of a lookup connection in order. The replies to requests that
// arrived together leave in one write.
func (s *server) serveLookups(ctx context.Context, connection *transport.LookupConnection) {
	r, err := s.beginRequest(ctx, readerRoles...)
	if err != nil {
		return // The client's gRPC call reports the cause.
	}
	r.mustNotWait = true
	endedContext, cancel := context.WithCancel(ctx)
	cancel() // The check must not wait either.
	checkRequest := s.runtime.Server.BindRequestCheck(endedContext, pb.Catalog_Stat_FullMethodName)
	var replies []byte
	for message, reply := new(pb.StatRequest), new(pb.StatReply); err == nil && connection.ReadMessage(message) == nil; reply.Reset() {
		if checkRequest(message) != nil {
			reply.Failure = errcode.ToFailure(errWouldWait)
		} else if reply.Response, err = r.statPath(ctx, message); err != nil {
			reply.Failure = errcode.ToFailure(err)
		}
		if replies, err = transport.AppendMessage(replies, reply); err == nil && (!connection.HasBufferedInput() || len(replies) > maxReplyBatchBytes) {
			_, err = connection.Write(replies)
			replies = replies[:0]
		}
	}
}

func (r *request) statPath(ctx context.Context, message *pb.StatRequest) (*pb.StatResponse, error) {
	resolved, groups, err := r.prepareRead(ctx, message.Name, message.Path, message.Consistency)
	if err != nil {
		return nil, err
	}
	entry, err := r.findEntry(resolved, message.Path)
	if err != nil {
		return nil, err
	}
	if entry == nil {
		return nil, r.explainAbsence(resolved, &query{path: message.Path})
	}
	return &pb.StatResponse{Entry: entry, StalenessNs: r.getStalenessNanos(groups)}, nil
}

// findEntry returns the file or directory at path, or nil.
func (s *server) findEntry(resolved *resolution, path []byte) (*pb.Entry, error) {
	if len(path) == 0 {
		return s.statDirectory(resolved, nil)
	}
	if collection := resolved.Collection; collection != nil && !collection.Unpublished {
		file, err := index.GetEntry(s.replica.GetCachedReader(raftgroup.GetIndexID(collection.Shard)), collection.Id, path)
		if err != nil {
			return nil, err
		}
		if file != nil && !isParent(file) {
			durableCopy, err := durability.GetCopy(s.replica.GetCachedReader(raftgroup.Durability), collection.Id, path, file.Hash)
			entry := newEntry(file, file.Hash, durableCopy, false)
			entry.Path = path
			if durableCopy != nil && err == nil {
				manifests := s.replica.GetCachedReader(raftgroup.Durability)
				references := durability.NewReferenceReader(manifests, collection.Id)
				lifetimes := pinnedLifetimes{server: s, collection: collection}
				err = errors.Join(setCopyHealth(entry, durableCopy, s.newLossDetector),
					setBlobRegion(entry, durableCopy, manifests, func() (bool, error) {
						return durability.HasSeveralRegions(manifests, collection.Id)
					}),
					checkReference(entry, durableCopy, references), references.Close(), lifetimes.clearDeletionTime(entry, durableCopy))
				err = errors.Join(err, lifetimes.finder.Close())
			}
			return entry, err
		}
	}
	first, err := s.readPage(resolved, &query{path: path, recursive: true, maxPathCount: 1})
	switch {
	case err != nil || len(first.entries) == 0:
		return nil, err
	case len(first.entries[0].Path) > len(path):
		return s.statDirectory(resolved, path)
	default:
		return first.entries[0], nil
	}
}

func (s *server) List(message *pb.ListRequest, stream grpc.ServerStreamingServer[pb.ListPage]) error {
	return serveStream(s, message, stream, (*request).listEntries, pb.CatalogClient.List)
}

func (r *request) listEntries(ctx context.Context, message *pb.ListRequest, send func(*pb.ListPage) error) error {
	listing := &query{path: message.Path, startAfter: message.StartAfter, recursive: message.Recursive, includeVersions: message.IncludeVersions, isForProtect: message.IsForProtect}
	listing.includeParents = message.IncludeParentDirectories && message.Recursive
	listing.version, listing.atNanos, listing.snapshotID = message.Version, message.AtNs, message.SnapshotId
	markChainLinks := r.newChainLinkMarker(ctx, message.Path)
	return r.scanPages(ctx, message.Name, message.Consistency, listing, func(resolved *resolution, groups []raftgroup.ID, result *page) error {
		if message.MarksChainLinks && resolved.Project != nil {
			if err := markChainLinks(resolved, result.entries); err != nil {
				return err
			}
		}
		if message.IncludeLinkTargets {
			if err := r.setLinkTargets(resolved, result.entries); err != nil {
				return err
			}
		}
		regionCheck, err := r.checkRegion(resolved.selectCollections(message.Path), result.entries, message.RequiredRegion)
		if err != nil {
			return err
		}
		message.StartAfter, message.Version = result.resumeAfter, listing.version
		return send(&pb.ListPage{
			Entries: result.entries, StalenessNs: r.getStalenessNanos(groups), ResumeAfter: result.resumeAfter,
			Version: listing.version, RegionCheck: regionCheck,
		})
	})
}
