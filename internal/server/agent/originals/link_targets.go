package originals

import (
	"bytes"
	"context"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/fetch"
	"github.com/fedstore/fedstore/internal/format/content"
)

const (
	// linkReadTimeout bounds the read of one saved link. It is below a command's default timeout.
	linkReadTimeout = 20 * time.Second
	// MaxLinkReadCount bounds the saved links that are read at once.
	MaxLinkReadCount = 64
)

// ReadLinkTarget takes any version of a link from the stat cache, its original or its durable copy. It returns nil and
// no error if none of them exists.
func (o *Service) ReadLinkTarget(
	ctx context.Context, collection *pb.Collection, engine *fetch.Engine, link *pb.FileVersion,
) (_ *pb.LinkTarget, err error) {
	if target := o.Indexer.GetCachedLinkTarget(collection, link); target != nil {
		return target, nil
	}
	text := o.readOriginalLink(ctx, link)
	if text == nil {
		text, err = engine.ReadLinkText(ctx, collection.Name, link)
	}
	if errcode.Get(err) == errcode.Denied {
		return nil, nil
	} else if err != nil {
		return nil, errcode.New(errcode.Get(err), "read version %.32x of symbolic link %q to find its target: %w",
			link.Hash, link.Path, errcode.FromRPC(err))
	}
	if database, err := o.cache.Acquire(); err == nil {
		_ = database.GetCollection(collection.Id).StoreLinkText(text) // The next call reads it again.
		database.Release()
	}
	return o.Indexer.NewLinkTranslator(string(collection.Root)).TranslateText(string(link.Path), text), nil
}

// readOriginalLink returns nil unless the file system has the version link.
func (o *Service) readOriginalLink(ctx context.Context, link *pb.FileVersion) []byte {
	opened := o.NewSource(PurposeProtect)
	defer opened.CloseRoots()
	original, err := opened.OpenFile(ctx, link)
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

// IsLinkVersion reports whether the original or a durable copy shows that link is not a regular file, whose content a
// core must not receive.
func (o *Service) IsLinkVersion(ctx context.Context, collection *pb.Collection, link *pb.FileVersion) bool {
	if o.readOriginalLink(ctx, link) != nil {
		return true
	}
	for entry, err := range o.Registry.ListEntries(ctx, &pb.ListRequest{Name: collection.Name, Path: link.Path, IncludeVersions: true}) {
		if file := entry.GetFile(); err == nil && file.GetType() == pb.EntryType_ENTRY_TYPE_SYMLINK && bytes.Equal(file.Hash, link.Hash) {
			return true
		}
	}
	return false
}
