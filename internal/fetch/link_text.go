package fetch

import (
	"bytes"
	"context"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// ReadLinkText reads the durable copy of link, which may be any version of a symbolic link of the collection name.
func (e *Engine) ReadLinkText(ctx context.Context, name string, link *pb.FileVersion) ([]byte, error) {
	version, err := e.LocateCopy(ctx, name, link)
	if err != nil {
		return nil, err
	}
	var text bytes.Buffer
	_, err = e.ReadRange(ctx, version, SourceDurable, 0, link.GetSize(), &text)
	return text.Bytes(), err
}

// ReadCurrentLinkText reads the symbolic link that the collection or project name has at path.
func (e *Engine) ReadCurrentLinkText(ctx context.Context, name string, path []byte) ([]byte, error) {
	version, err := e.resolveEntry(ctx, &pb.ResolveFetchRequest{Name: name, Path: path})
	if err != nil {
		return nil, err
	}
	if version.Entry.GetFile().GetType() != pb.EntryType_ENTRY_TYPE_SYMLINK {
		return nil, errcode.New(errcode.Conflict, "%q in %q is no longer a symbolic link", path, name)
	}
	var text bytes.Buffer
	_, err = e.ReadRange(ctx, version, SourceAuto, 0, version.Entry.GetFile().GetSize(), &text)
	return text.Bytes(), err
}

// LocateCopy resolves file, which may be any saved version in the collection name, for reads from SourceDurable.
func (e *Engine) LocateCopy(ctx context.Context, name string, file *pb.FileVersion) (*Version, error) {
	located, err := e.federation.LocateRanges(ctx, &pb.LocateRangesRequest{Name: name, File: file})
	if err != nil {
		return nil, err
	}
	entry := &pb.Entry{Path: file.GetPath(), File: file, Blob: located.GetBlob(), Extents: located.GetExtents()}
	page := &pb.FetchPage{Stripes: located.GetStripes(), OtherKeyEpochs: located.GetKeyEpochs()}
	_, manifests := indexPage(page)
	version := &Version{Entry: entry, query: &pb.ResolveFetchRequest{Name: name, Path: file.GetPath()}}
	version.latest.Store(&resolvedCopy{entry: entry, manifests: manifests, keyEpochs: keyEpochs{}.addPage(page)})
	return version, nil
}
