package listing

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/symlink"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/server/core/catalog/linktargets"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
	"github.com/fedstore/fedstore/internal/state/index"
)

func (s *Service) ResolveLinkChain(ctx context.Context, message *pb.ResolveLinkChainRequest) (*pb.ResolvedLink, error) {
	return view.ServeUnary(ctx, s.core, message, ResolveLinkChain, pb.CatalogClient.ResolveLinkChain, view.ReaderRoles...)
}

// ResolveLinkChain follows only the pinned links that the caller may read, so that it cannot test guesses of the
// collection's root, or learn the target of a withdrawn or withheld link.
func ResolveLinkChain(ctx context.Context, r *view.Request, message *pb.ResolveLinkChainRequest) (*pb.ResolvedLink, error) {
	if count := len(message.Links); count == 0 || count > symlink.MaxHopCount {
		return nil, errcode.New(errcode.Invalid, "the request has %d links, expected 1 to %d", count, symlink.MaxHopCount)
	}
	var file *pb.FileVersion
	for _, link := range slices.Backward(message.Links) {
		path := names.JoinProjectPath(message.Collection, link.Path)
		item, err := StatPath(ctx, r, &pb.StatRequest{Name: message.Project, Path: path, Consistency: &pb.Consistency{Linearizable: true}})
		if err != nil {
			return nil, err
		}
		if item.GetEntry().GetIsWithdrawn() {
			return nil, errcode.New(errcode.Denied, "%q in %q: %w", path, message.Project, errcode.FromFailure(item.Entry.Failure))
		}
		file = item.GetEntry().GetFile()
		hash := content.Sum(link.Text)
		if file.GetType() != pb.EntryType_ENTRY_TYPE_SYMLINK || !bytes.Equal(file.Path, link.Path) ||
			len(link.Text) > 0 && !bytes.Equal(file.Hash, hash[:]) {
			return nil, errcode.New(errcode.Conflict, "%q in %q is no longer a symbolic link to %.200q", path, message.Project, link.Text)
		}
	}
	resolved, _, err := PrepareRead(ctx, r, message.Project, []byte(message.Collection), &pb.Consistency{Linearizable: true})
	if err != nil {
		return nil, err
	}
	collection := resolved.FindCollection(file.CollectionId)
	if collection == nil || resolved.Project == nil {
		return nil, errcode.New(errcode.NotFound, "%q does not exist in %q", message.Collection, message.Project)
	}
	items, err := index.NewItemCursor(r.GetShardReader(collection), resolved.Project.GetId(), collection.Id, nil, resolved.Visibility)
	if err != nil {
		return nil, err
	}
	findVersion := linktargets.NewVersionFinder(items)
	if len(message.Links[0].Text) > 0 {
		findVersion = linktargets.PresumeDirectories(items) // A client of federation version 3 expects that.
	}
	ctx, cancel := reserveReplyTime(ctx)
	defer cancel()
	links := linktargets.NewLinkSource(r, collection)
	links.FailureReason = fmt.Sprintf("agent %s@%s did not resolve it", collection.AgentName, collection.AgentSite)
	chains, err := links.ResolveLinks(ctx, []*pb.FileVersion{file}, findVersion, true)
	if err := errors.Join(err, items.Close()); err != nil {
		return nil, err
	}
	if link := chains[0].UnknownLink; link != nil {
		return nil, errcode.New(errcode.Corrupt, "content changed: the pinned target of symbolic link %q is unknown", link.Path)
	}
	return chains[0].ToResolvedLink(), nil
}

// reserveReplyTime returns a context that ends before the deadline of ctx, so that the caller receives the error of a
// silent agent, and does not attribute its timeout to the core.
func reserveReplyTime(ctx context.Context) (context.Context, context.CancelFunc) {
	deadline, hasDeadline := ctx.Deadline()
	if !hasDeadline {
		return context.WithCancel(ctx)
	}
	return context.WithDeadline(ctx, deadline.Add(-min(time.Second, time.Until(deadline)/4)))
}
