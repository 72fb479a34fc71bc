// Package archives serves the steps of an archive that follow its protect: the hold, the check of every fragment, the
// backups, and the confirmation after which the owner may delete the originals.
package archives

import (
	"context"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/backups"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/callers"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/health"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/local"
	"github.com/fedstore/fedstore/internal/server/node"
)

// Service implements pb.ArchivesServer.
type Service struct {
	pb.UnimplementedArchivesServer
	replica *local.Replica
	callers *callers.Authorizer
	health  *health.Monitor
	backups *backups.Requester
	dialer  *transport.Dialer
}

// NewService returns the Service of a core.
func NewService(
	runtime *node.Runtime, replica *local.Replica, authorizer *callers.Authorizer, monitor *health.Monitor,
	requester *backups.Requester,
) *Service {
	return &Service{replica: replica, callers: authorizer, health: monitor, backups: requester, dialer: runtime.Dialer}
}

// requireCollection confirms the state, the index included, and returns a published collection of the calling user.
func (s *Service) requireCollection(ctx context.Context, name string, path []byte) (*pb.Collection, error) {
	collection, err := s.callers.RequireOwnedCollection(ctx, name)
	if err != nil {
		return nil, err
	}
	if err := names.ValidatePrefix(path); err != nil {
		return nil, err
	}
	if active := s.replica.GetVersion(raftgroup.Durability); active < version.V4 {
		return nil, errcode.New(errcode.Unavailable, "an archive needs federation version %d, and %d is active", version.V4, active)
	}
	if collection.Unpublished {
		return nil, errcode.New(errcode.NotFound, "collection %q is unpublished", name)
	}
	return collection, s.replica.WaitLinearizable(ctx, raftgroup.GetIndexID(collection.Shard))
}

func addFailure(progress *pb.ArchiveProgress, path []byte, code errcode.Code, format string, arguments ...any) {
	failure := errcode.ToFailure(errcode.New(code, format, arguments...))
	progress.Failures = append(progress.Failures, &pb.FileFailure{Path: path, Failure: failure})
}

func countFile(progress *pb.ArchiveProgress, file *pb.FileVersion) {
	if !file.Type.IsDirectory() {
		progress.FileCount, progress.TotalBytes = progress.FileCount+1, progress.TotalBytes+file.Size
	}
}
