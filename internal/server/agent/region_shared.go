package agent

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/content"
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
func (p *regionPolicy) saveSharedFiles(
	ctx context.Context, required string, files []*pb.FileVersion, last *sharedFileAttempt,
) error {
	isRepeated := slices.ContainsFunc(last.files, func(file *pb.FileVersion) bool { return proto.Equal(file, files[0]) })
	if isRepeated && last.usesCopies {
		return errcode.New(errcode.Placement, "version %.32x of %q cannot move to region %q: it shares its data with a "+
			"path in an unrelated region, and could not be saved again", files[0].Hash, files[0].Path, required)
	}
	*last = sharedFileAttempt{files, isRepeated}
	if !isRepeated {
		originals := p.agent.newSource()
		defer originals.closeRoots()
		return p.uploadSharedFiles(ctx, originals, files)
	}
	copies := p.agent.newCopySource(ctx, p.collection.Name)
	err := p.uploadSharedFiles(ctx, copies, files)
	if readErr := copies.readErr.Load(); err == nil && readErr != nil {
		return *readErr
	}
	return err
}

func (p *regionPolicy) uploadSharedFiles(ctx context.Context, source content.Source, files []*pb.FileVersion) error {
	if _, err := p.requestRegions(ctx, nil, 0); err != nil {
		return err
	}
	u := p.agent.getUpdater(p.collection.Name)
	return protect.RunByRegion(ctx, protect.Job{
		Runtime: p.agent.runtime, Source: source, Collection: p.collection,
		Purpose: pb.SessionPurpose_SESSION_PURPOSE_SNAPSHOT, ResolveRegions: p.resolveRegions,
		Report: func(*pb.ProtectProgress) { u.workCount.Add(1) },
		Files: func(yield func(*pb.FileVersion, error) bool) {
			slices.Values(files)(func(file *pb.FileVersion) bool { return yield(file, nil) })
		},
	})
}
