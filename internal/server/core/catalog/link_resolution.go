package catalog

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
	"github.com/fedstore/fedstore/internal/state/index"
)

func (s *server) ResolveLinkChain(ctx context.Context, message *pb.ResolveLinkChainRequest) (*pb.ResolvedLink, error) {
	return serveUnary(ctx, s, message, (*request).resolveLinkChain, pb.CatalogClient.ResolveLinkChain, readerRoles...)
}

// resolveLinkChain follows only pinned links, so that a caller cannot test guesses of the collection's root.
func (r *request) resolveLinkChain(ctx context.Context, message *pb.ResolveLinkChainRequest) (*pb.ResolvedLink, error) {
	if count := len(message.Links); count == 0 || count > symlink.MaxHopCount {
		return nil, errcode.New(errcode.Invalid, "the request has %d links, expected 1 to %d", count, symlink.MaxHopCount)
	}
	var file *pb.FileVersion
	for _, link := range slices.Backward(message.Links) {
		path := names.JoinProjectPath(message.Collection, link.Path)
		item, err := r.statPath(ctx, &pb.StatRequest{Name: message.Project, Path: path, Consistency: &pb.Consistency{Linearizable: true}})
		if err != nil {
			return nil, err
		}
		file = item.GetEntry().GetFile()
		hash := content.Sum(link.Text)
		if file.GetType() != pb.EntryType_ENTRY_TYPE_SYMLINK || !bytes.Equal(file.Path, link.Path) ||
			len(link.Text) > 0 && !bytes.Equal(file.Hash, hash[:]) {
			return nil, errcode.New(errcode.Conflict, "%q in %q is no longer a symbolic link to %.200q", path, message.Project, link.Text)
		}
	}
	resolved, err := r.resolveName(ctx, message.Project)
	if err != nil {
		return nil, err
	}
	collection := resolved.findCollection(file.CollectionId)
	if collection == nil || resolved.Project == nil {
		return nil, errcode.New(errcode.NotFound, "%q does not exist in %q", message.Collection, message.Project)
	}
	if err := r.waitForItems(ctx, resolved.Project, appendShardGroups(nil, []*pb.Collection{collection})); err != nil {
		return nil, err
	}
	items, err := index.NewItemCursor(r.getShardReader(collection), resolved.Project.GetId(), collection.Id, nil, resolved.visibility)
	if err != nil {
		return nil, err
	}
	findVersion := newVersionFinder(items)
	if len(message.Links[0].Text) > 0 {
		findVersion = presumeDirectories(items) // A client of federation version 3 expects that.
	}
	ctx, cancel := reserveReplyTime(ctx)
	defer cancel()
	links := r.newLinkSource(collection)
	links.failureReason = fmt.Sprintf("agent %s@%s did not resolve it", collection.AgentName, collection.AgentSite)
	chains, err := links.resolveLinks(ctx, []*pb.FileVersion{file}, findVersion, true)
	if err := errors.Join(err, items.Close()); err != nil {
		return nil, err
	}
	if link := chains[0].unknownLink; link != nil {
		return nil, errcode.New(errcode.Corrupt, "content changed: the pinned target of symbolic link %q is unknown", link.Path)
	}
	return chains[0].toMessage(), nil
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
