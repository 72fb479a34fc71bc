package contentstate

import (
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
)

// A blob cannot move between unrelated regions. If other paths use it too, a narrowing leaves it to them and saves
// its own copy again in format 1, which is the state that first protects in both regions would have made.

// areUnrelated reports whether neither region is inside the other.
func (r *RegionRules) areUnrelated(a, b string) bool { return !r.IsInside(a, b) && !r.IsInside(b, a) }

// addSharedFile reports whether durableCopy must be saved again, and blob would then still have a copy.
func (s *widerSearch) addSharedFile(durableCopy *pb.DurableCopy, blob *Blob) bool {
	if !s.canSaveSharedFiles || durableCopy.DeleteAfterNs != 0 || !s.areUnrelated(blob.Region, s.required) {
		return false
	}
	s.sharedCountByHash[string(blob.Hash)]++
	if s.sharedCountByHash[string(blob.Hash)] >= blob.CopyCount {
		return false
	}
	s.found.SharedFiles = append(s.found.SharedFiles, proto.CloneOf(durableCopy.File))
	return true
}

// isLeftToOtherPaths reports whether the record in item, although it names a selected path, is live content in an
// unrelated region. It then counts only through the copies of its blob.
func (s *widerSearch) isLeftToOtherPaths(stripe *pb.Stripe, item *pb.PackItem) (bool, error) {
	if !s.areUnrelated(stripe.Region, s.required) {
		return false, nil
	}
	blob, err := GetBlob(s.reader, s.CollectionID, item.File.Hash)
	if blob == nil {
		return false, err
	}
	return blob.UsesStripe(s.reader, stripe.Id)
}

// leaveSharedBlob detaches durableCopy if its blob has other copies and a region that is unrelated to that of saved.
// Its path gets no trace of the blob's present stripes.
func (w *copyWriter) leaveSharedBlob(durableCopy *pb.DurableCopy, saved copyContent) error {
	if w.Entry.Version < version.V3 || !durableCopy.IsBlob || saved.blob != nil {
		return nil
	}
	blob, err := w.blobs.findBlob(w.collectionID, durableCopy.File.Hash)
	if blob == nil || blob.CopyCount < 2 || !w.judge.areUnrelated(blob.Region, saved.region) {
		return err
	}
	durableCopy.IsBlob = false
	blob.CopyCount--
	w.blobs.markChanged(blob)
	return w.blobs.saveHolderTraces(blob, durableCopy.File.Path, nil)
}
