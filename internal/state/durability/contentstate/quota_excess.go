package contentstate

import (
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability/usagestate"
)

// IsContentKnown reports whether saving file only replaces a copy, or a blob, that its collection has, or if file has
// no content, like a directory that a rename has emptied.
func IsContentKnown(reader kv.Reader, file *pb.FileVersion) (bool, error) {
	if file.Size == 0 {
		return true, nil
	}
	if durableCopy, err := GetCopy(reader, file.CollectionId, file.Path, file.Hash); durableCopy != nil || err != nil {
		return err == nil, err
	}
	blobs := NewBlobCursor(reader)
	defer blobs.Close()
	blob, err := blobs.GetBlob(file.CollectionId, file.Hash)
	return blob != nil, err
}

// checkQuotaExcess rejects the commit of new content in a stripe whose reservation exceeded a quota.
func (t *Transaction) checkQuotaExcess(stripe *pb.Stripe, items []*pb.PackItem) error {
	if t.Entry.Version < version.V4 {
		return nil
	}
	excess, err := usagestate.GetExcess(t.Tx, stripe.Id)
	if excess == "" {
		return err
	}
	for _, item := range items {
		if isKnown, err := IsContentKnown(t.Tx, item.File); err != nil {
			return err
		} else if !isKnown {
			return errcode.New(errcode.Placement, "%q is new, and %s", item.File.Path, excess)
		}
	}
	return nil
}
