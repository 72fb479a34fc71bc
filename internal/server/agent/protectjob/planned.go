package protectjob

import (
	"context"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
)

// CheckPlannedProtect fails if a protect with options can only fail, because of its region or its path. It changes nothing. The
// path of a schedule may appear later.
func (s *Service) CheckPlannedProtect(ctx context.Context, options *pb.JobOptions) error {
	request := &pb.ProtectRequest{Name: options.Name, Path: options.Path, Region: options.Region}
	targets, err := s.findProtectTargets(ctx, request)
	if err != nil {
		return err
	}
	for _, target := range targets {
		if err := s.regions.NewPolicy(request, &target.Target).CheckRequestedRegion(ctx); err != nil {
			return err
		}
	}
	if collection := targets[0].Collection; collection.Name == options.Name && options.IntervalNs == 0 &&
		s.isCertainlyAbsent(ctx, collection, options.Path) {
		return newAbsenceError(options.Name, options.Path)
	}
	return nil
}

// isCertainlyAbsent reports whether neither the collection's current tree nor its directory has path.
func (s *Service) isCertainlyAbsent(ctx context.Context, collection *pb.Collection, path []byte) bool {
	if len(path) == 0 {
		return false
	}
	for _, err := range s.registry.ListEntries(ctx, &pb.ListRequest{Name: collection.Name, Path: path}) {
		if errcode.Get(err) != errcode.NotFound {
			return false
		}
	}
	defer s.registry.GetState(collection.Name).FileCalls.BeginCall(string(path)).End()
	root, err := s.originals.OpenRoot(collection.Id)
	if err != nil {
		return false
	}
	defer root.Close()
	parentPath, name := dataset.SplitPath(string(path))
	parent, err := root.OpenDirectory(parentPath)
	if err == nil {
		defer parent.Close()
		_, err = parent.GetFreshStat(name)
	}
	return dataset.IsAbsent(err)
}

func newAbsenceError(name string, path []byte) error {
	return errcode.New(errcode.NotFound, "%q does not exist, or is excluded", name+":"+string(path))
}
