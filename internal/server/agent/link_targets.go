package agent

import (
	"bytes"
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/fetch"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/network/transport"
)

const (
	// linkReadTimeout bounds the read of one saved link. It is below a command's default timeout.
	linkReadTimeout = 20 * time.Second
	// maxLinkReadCount bounds the saved links that are read at once.
	maxLinkReadCount = 64
)

// getCachedLinkTarget returns nil unless the stat cache has the text of link.
func (a *agent) getCachedLinkTarget(collection *pb.Collection, link *pb.FileVersion) *pb.LinkTarget {
	if link.Type != pb.EntryType_ENTRY_TYPE_SYMLINK {
		return nil
	}
	database, err := a.cache.Acquire()
	if err != nil {
		return nil
	}
	text, _ := database.GetCollection(collection.Id).GetLinkText(link.Hash) // A failed cache is replaced by an empty one.
	database.Release()
	return a.newLinkTranslator(string(collection.Root)).translateText(string(link.Path), text)
}

// readLinkTarget takes any version of a link from the stat cache, its original or its durable copy. It returns nil and
// no error if none of them exists.
func (a *agent) readLinkTarget(
	ctx context.Context, collection *pb.Collection, engine *fetch.Engine, link *pb.FileVersion,
) (_ *pb.LinkTarget, err error) {
	if target := a.getCachedLinkTarget(collection, link); target != nil {
		return target, nil
	}
	text := a.readOriginalLink(ctx, link)
	if text == nil {
		text, err = engine.ReadLinkText(ctx, collection.Name, link)
	}
	if errcode.Get(err) == errcode.Denied {
		return nil, nil
	} else if err != nil {
		return nil, errcode.New(errcode.Get(err), "read version %.32x of symbolic link %q to find its target: %w",
			link.Hash, link.Path, errcode.FromRPC(err))
	}
	if database, err := a.cache.Acquire(); err == nil {
		_ = database.GetCollection(collection.Id).StoreLinkText(text) // The next call reads it again.
		database.Release()
	}
	return a.newLinkTranslator(string(collection.Root)).translateText(string(link.Path), text), nil
}

// readOriginalLink returns nil unless the file system has the version link.
func (a *agent) readOriginalLink(ctx context.Context, link *pb.FileVersion) []byte {
	originals := a.newSource()
	defer originals.closeRoots()
	original, err := originals.OpenFile(ctx, link)
	if err != nil {
		return nil
	}
	defer original.Close()
	text := make([]byte, min(link.Size, names.MaxPathSize))
	err = original.ReadSample(0, text)
	if hash := content.Sum(text); err != nil || !bytes.Equal(hash[:], link.Hash) {
		return nil
	}
	return text
}

// ReadLinkTargets implements pb.ScanningServer. An unreadable copy omits only its own link.
func (s scanningServer) ReadLinkTargets(request *pb.ScanRequest, stream scanStream) error {
	a := s.agent
	if _, err := transport.RequirePeer(stream.Context(), principal.RoleCore); err != nil {
		return err
	}
	if count := len(request.Links); count > linkBatchCount {
		return errcode.New(errcode.Invalid, "the request has %d links, expected at most %d", count, linkBatchCount)
	}
	for _, link := range request.Links {
		if link.Type != pb.EntryType_ENTRY_TYPE_SYMLINK || link.CollectionId != request.CollectionId ||
			len(link.Hash) != content.HashSize || link.Size > names.MaxPathSize {
			return errcode.New(errcode.Invalid, "%.200q is not a symbolic link of collection %d", link.Path, request.CollectionId)
		}
	}
	collection := &pb.Collection{Id: request.CollectionId, Name: request.Collection, Root: request.Root}
	engine := a.newCopyEngine()
	var mutex sync.Mutex
	tasks, ctx := errgroup.WithContext(stream.Context())
	tasks.SetLimit(maxLinkReadCount)
	for _, link := range request.Links {
		tasks.Go(func() error {
			target := a.getCachedLinkTarget(collection, link)
			if target == nil && a.isLinkVersion(ctx, collection, link) {
				target, _ = a.readLinkTarget(ctx, collection, engine, link)
			}
			mutex.Lock()
			defer mutex.Unlock()
			return stream.Send(&pb.ScanProgress{LinkTarget: target})
		})
	}
	return tasks.Wait()
}

// isLinkVersion reports whether the original or a durable copy shows that link is not a regular file, whose content a
// core must not receive.
func (a *agent) isLinkVersion(ctx context.Context, collection *pb.Collection, link *pb.FileVersion) bool {
	if a.readOriginalLink(ctx, link) != nil {
		return true
	}
	for entry, err := range a.listEntries(ctx, &pb.ListRequest{Name: collection.Name, Path: link.Path, IncludeVersions: true}) {
		if file := entry.GetFile(); err == nil && file.GetType() == pb.EntryType_ENTRY_TYPE_SYMLINK && bytes.Equal(file.Hash, link.Hash) {
			return true
		}
	}
	return false
}
