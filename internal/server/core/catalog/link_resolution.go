package catalog

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/content"
)

// maxChainLinkCount is the number of links after which Linux reports a loop.
const maxChainLinkCount = 40

func (s *server) ResolveLinkChain(ctx context.Context, message *pb.ResolveLinkChainRequest) (*pb.ResolvedLink, error) {
	return serveUnary(ctx, s, message, (*request).resolveLinkChain, pb.CatalogClient.ResolveLinkChain, readerRoles...)
}

// resolveLinkChain accepts only pinned texts, so that a caller cannot test guesses of the collection's root.
func (r *request) resolveLinkChain(ctx context.Context, message *pb.ResolveLinkChainRequest) (*pb.ResolvedLink, error) {
	if count := len(message.Links); count == 0 || count > maxChainLinkCount {
		return nil, errcode.New(errcode.Invalid, "the request has %d links, expected 1 to %d", count, maxChainLinkCount)
	}
	var file *pb.FileVersion
	for _, link := range message.Links {
		path := names.JoinProjectPath(message.Collection, link.Path)
		item, err := r.statPath(ctx, &pb.StatRequest{Name: message.Project, Path: path, Consistency: &pb.Consistency{Linearizable: true}})
		if err != nil {
			return nil, err
		}
		file = item.GetEntry().GetFile()
		hash := content.Sum(link.Text)
		if file.GetType() != pb.EntryType_ENTRY_TYPE_SYMLINK || !bytes.Equal(file.Path, link.Path) || !bytes.Equal(file.Hash, hash[:]) {
			return nil, errcode.New(errcode.Conflict, "%q in %q is no longer a symbolic link to %.200q", path, message.Project, link.Text)
		}
	}
	resolved, err := r.resolveName(ctx, message.Project)
	if err != nil {
		return nil, err
	}
	collection := resolved.findCollection(file.CollectionId)
	if collection == nil {
		return nil, errcode.New(errcode.NotFound, "%q does not exist in %q", message.Collection, message.Project)
	}
	query := &pb.ScanRequest{Root: collection.Root, Paths: [][]byte{message.Links[0].Path}, PinnedLinks: message.Links}
	reason := fmt.Sprintf("agent %s@%s did not resolve it", collection.AgentName, collection.AgentSite)
	ctx, cancel := reserveReplyTime(ctx)
	defer cancel()
	results, err := r.callScanning(ctx, collection, pb.ScanningClient.ResolvePinnedLink, query, reason)
	switch {
	case err != nil:
		return nil, err
	case len(results) != 1 || results[0].Link == nil:
		return nil, errcode.New(errcode.Other, "the agent sent %d results, expected one link", len(results))
	}
	return results[0].Link, nil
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
