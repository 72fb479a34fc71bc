package regions

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/server/agent/originals"
	"github.com/fedstore/fedstore/internal/server/agent/protect"
)

// sharedFileAttempt is a batch of pb.NarrowRegionResponse.shared_files that has been uploaded, or has failed.
type sharedFileAttempt struct {
	files []*pb.FileVersion
	// usesCopies is false if the files were read from their originals.
	usesCopies bool
}

// saveSharedFiles uploads files into the required region, and replaces last. If the core names a file again, its
// original must have changed, so the batch is read from its durable copies.
func (p *Policy) saveSharedFiles(
	ctx context.Context, required string, files []*pb.FileVersion, last *sharedFileAttempt,
) error {
	isRepeated := slices.ContainsFunc(last.files, func(file *pb.FileVersion) bool { return proto.Equal(file, files[0]) })
	if isRepeated && last.usesCopies {
		return errcode.New(errcode.Placement, "version %.32x of %q cannot move to region %q: it shares its data with a "+
			"path in an unrelated region, and could not be saved again", files[0].Hash, files[0].Path, required)
	}
	*last = sharedFileAttempt{files, isRepeated}
	if !isRepeated {
		source := p.service.originals.NewSource(originals.PurposeProtect)
		defer source.CloseRoots()
		return p.uploadSharedFiles(ctx, source, files)
	}
	copies := p.service.originals.NewCopySource(ctx, p.collection.Name)
	err := p.uploadSharedFiles(ctx, copies, files)
	return cmp.Or(err, copies.GetReadError())
}

func (p *Policy) uploadSharedFiles(ctx context.Context, source content.Source, files []*pb.FileVersion) error {
	if _, err := p.requestRegions(ctx, nil, 0); err != nil {
		return err
	}
	u := p.service.indexer.GetUpdater(p.collection.Name)
	return protect.RunByRegion(ctx, protect.Job{
		Runtime: p.service.runtime, Source: source, Collection: p.collection, Memory: p.service.memory,
		Purpose: pb.SessionPurpose_SESSION_PURPOSE_SNAPSHOT, ResolveRegions: p.resolveRegions, Limiter: p.limiter,
		Report: func(*pb.ProtectProgress) { u.WorkCount.Add(1) },
		Files: func(yield func(*pb.FileVersion, error) bool) {
			slices.Values(files)(func(file *pb.FileVersion) bool { return yield(file, nil) })
		},
	})
}
