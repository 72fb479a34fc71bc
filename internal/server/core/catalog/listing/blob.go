package listing

import (
	"cmp"
	"math"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/format/blob"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
)

const (
	// maxInlineRangeCount bounds the ranges, and so the manifests, of a blob that an entry locates whole.
	maxInlineRangeCount = 16
	// MaxLocatedStripeCount is the limit of pb.LocateRangesRequest.origin_stripe_ids.
	MaxLocatedStripeCount = 256
	// blobBatchSize is the number of entries of a page whose blobs one goroutine loads.
	blobBatchSize = 64
)

// unloadedBlob marks an entry whose copy is a blob, until loadBlobs replaces it.
var unloadedBlob = &pb.Blob{}

// loadBlobs sets the blobs of entries. Each is a lookup by hash, which takes longer than the merge join does
// for one path, so they run in parallel.
func loadBlobs(reader kv.Reader, entries []*pb.Entry) error {
	var batches errgroup.Group
	batches.SetLimit(runtime.GOMAXPROCS(0))
	unloaded := slices.DeleteFunc(slices.Clone(entries), func(entry *pb.Entry) bool { return entry.Blob == nil })
	for batch := range slices.Chunk(unloaded, blobBatchSize) {
		batches.Go(func() error {
			for _, entry := range batch {
				if err := setBlob(reader, entry); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return batches.Wait()
}

// setHeader makes entry locate the root of the blob of its file.
func setHeader(reader kv.Reader, entry *pb.Entry) (*contentstate.Blob, error) {
	stored, err := contentstate.GetBlob(reader, entry.File.CollectionId, entry.File.Hash)
	if stored == nil {
		return nil, cmp.Or(err, newChangedBlobError(entry.File))
	}
	entry.Blob, entry.Extents = stored.Blob, []*pb.Extent{blob.NewRootExtent(stored.Blob, entry.File.Size)}
	return stored, nil
}

// setBlob makes entry locate the blob of its file. A large blob has only the ranges of the origin stripe of
// its root, which also holds its upper pages.
func setBlob(reader kv.Reader, entry *pb.Entry) error {
	stored, err := setHeader(reader, entry)
	switch {
	case err != nil:
		return err
	case entry.File.Size <= content.BlockSize:
		stored.Blob.Ranges = nil // The root is its only segment.
		return nil
	case !stored.Blob.HasMoreRanges:
		return nil
	case stored.RangeCount > maxInlineRangeCount:
		return loadRanges(reader, entry.File, stored, []uint64{stored.Blob.Root.OriginStripeId})
	}
	if stored.Blob.Ranges, err = stored.ListRanges(reader); err != nil {
		return err
	}
	stored.Blob.HasMoreRanges = false
	return checkUnreplaced(reader, entry.File, stored)
}

// loadRanges sets the ranges of stored, the blob of file, to those of originStripeIDs, which ascend.
func loadRanges(reader kv.Reader, file *pb.FileVersion, stored *contentstate.Blob, originStripeIDs []uint64) error {
	if !stored.Blob.HasMoreRanges {
		return nil
	}
	for _, id := range originStripeIDs {
		ranges, err := stored.GetRanges(reader, id)
		if err != nil {
			return err
		}
		stored.Blob.Ranges = append(stored.Blob.Ranges, ranges...)
	}
	return checkUnreplaced(reader, file, stored)
}

// checkUnreplaced confirms that the ranges which were read after the header stored are of the same blob.
func checkUnreplaced(reader kv.Reader, file *pb.FileVersion, stored *contentstate.Blob) error {
	current, err := contentstate.GetBlob(reader, file.CollectionId, file.Hash)
	if err == nil && (current == nil || blob.GetRootRecordID(current.Blob) != blob.GetRootRecordID(stored.Blob)) {
		return newChangedBlobError(file)
	}
	return err
}

func newChangedBlobError(file *pb.FileVersion) error {
	return errcode.New(errcode.Unavailable, "the durable copy of %q changed during the request", file.Path)
}

// LocateCopy returns the location of the durable copy of message.File, which the caller has authorized.
func LocateCopy(core *view.Core, message *pb.LocateRangesRequest) (*pb.LocateRangesResponse, error) {
	file, reader := message.File, core.Replica.GetReader(raftgroup.Durability)
	durableCopy, err := contentstate.GetCopy(reader, file.CollectionId, file.Path, file.Hash)
	if err != nil {
		return nil, err
	}
	if durableCopy == nil {
		return nil, errcode.New(errcode.Denied, "version %.32x of %.200q has no durable copy", file.Hash, file.Path)
	}
	entry := &pb.Entry{File: durableCopy.File, Extents: durableCopy.Extents}
	if durableCopy.IsBlob {
		stored, err := setHeader(reader, entry)
		if err == nil {
			slices.Sort(message.OriginStripeIds)
			err = loadRanges(reader, entry.File, stored, slices.Compact(slices.Clone(message.OriginStripeIds)))
		}
		if err != nil {
			return nil, err
		}
	}
	page := &pb.FetchPage{Entries: []*pb.Entry{entry}}
	if err := addStripes(core, page); err != nil {
		return nil, err
	}
	err = addKeyEpochs(core, page, math.MaxUint64)
	return &pb.LocateRangesResponse{
		Blob: entry.Blob, Extents: entry.Extents, Stripes: page.Stripes, KeyEpochs: page.OtherKeyEpochs,
		IsUnstable: durableCopy.IsUnstable,
	}, err
}
