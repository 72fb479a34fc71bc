package fetch

import (
	"bytes"
	"context"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// ReadLinkText reads the durable copy of link, which may be any version of a symbolic link of the collection name.
func (e *Engine) ReadLinkText(ctx context.Context, name string, link *pb.FileVersion) ([]byte, error) {
	located, err := e.federation.LocateRanges(ctx, &pb.LocateRangesRequest{Name: name, File: link})
	if err != nil {
		return nil, err
	}
	entry := &pb.Entry{Path: link.GetPath(), File: link, Blob: located.GetBlob(), Extents: located.GetExtents()}
	page := &pb.FetchPage{Stripes: located.GetStripes(), OtherKeyEpochs: located.GetKeyEpochs()}
	_, manifests := indexPage(page)
	version := &Version{Entry: entry, query: &pb.ResolveFetchRequest{Name: name, Path: link.GetPath()}}
	version.latest.Store(&resolvedCopy{entry: entry, manifests: manifests, keyEpochs: keyEpochs{}.addPage(page)})
	var text bytes.Buffer
	_, err = e.ReadRange(ctx, version, SourceDurable, 0, link.GetSize(), &text)
	return text.Bytes(), err
}
