package agent

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/agent/protect"
)

// saveSharedFiles uploads files, which are pb.NarrowRegionResponse.shared_files, into the required region. It refuses
// one that is among the attempted files of the previous call, whose original must have changed.
func (p *regionPolicy) saveSharedFiles(ctx context.Context, required string, files, attempted []*pb.FileVersion) error {
	if slices.ContainsFunc(attempted, func(file *pb.FileVersion) bool { return proto.Equal(file, files[0]) }) {
		return errcode.New(errcode.Placement, "version %.32x of %q cannot move to region %q: it shares its data with a "+
			"path in an unrelated region, and its original cannot be read; put that version back, or prune its snapshots",
			files[0].Hash, files[0].Path, required)
	}
	if _, err := p.requestRegions(ctx, nil, 0); err != nil {
		return err
	}
	source, u := p.agent.newSource(), p.agent.getUpdater(p.collection.Name)
	defer source.closeRoots()
	return protect.RunByRegion(ctx, protect.Job{
		Runtime: p.agent.runtime, Source: source, Collection: p.collection,
		Purpose: pb.SessionPurpose_SESSION_PURPOSE_SNAPSHOT, ResolveRegions: p.resolveRegions,
		Report: func(*pb.ProtectProgress) { u.workCount.Add(1) },
		Files: func(yield func(*pb.FileVersion, error) bool) {
			slices.Values(files)(func(file *pb.FileVersion) bool { return yield(file, nil) })
		},
	})
}
