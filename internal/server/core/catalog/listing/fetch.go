package listing

import (
	"bytes"
	"cmp"
	"context"
	"iter"
	"math"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/format/blob"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
)

func (s *Service) ResolveFetch(message *pb.ResolveFetchRequest, stream grpc.ServerStreamingServer[pb.FetchPage]) error {
	return view.ServeStream(s.core, message, stream, resolveFetch, pb.CatalogClient.ResolveFetch)
}

func resolveFetch(ctx context.Context, r *view.Request, message *pb.ResolveFetchRequest, send func(*pb.FetchPage) error) error {
	predicted := proto.CloneOf(message) // A page that records nothing advances message without waiting for the prediction.
	defer r.PredictRecord(func(predicting *view.Request) {
		_ = sendFetchPages(ctx, predicting, predicted, func(*pb.FetchPage) error { return view.ErrPredicted })
	})()
	return sendFetchPages(ctx, r, message, send)
}

func sendFetchPages(ctx context.Context, r *view.Request, message *pb.ResolveFetchRequest, send func(*pb.FetchPage) error) error {
	listQuery := &Query{Path: message.Path, StartAfter: message.StartAfter, Recursive: true, includeExtents: true, AtNanos: message.AtNs}
	listQuery.IncludeParents, listQuery.selectedPaths = message.IncludeParentDirectories, message.SelectedPaths
	listQuery.Version, listQuery.SnapshotID, listQuery.includesCopyState = message.Version, message.SnapshotId, message.IncludesCopyState
	listQuery.requiresScannedIndex = message.RequiresScannedIndex
	recorder, lowestKeyID := &fetchRecorder{request: r, message: message}, uint64(math.MaxUint64)
	consistency := &pb.Consistency{
		Linearizable: true, TracksReads: message.Consistency.GetTracksReads(), ReadPositions: message.Consistency.GetReadPositions(),
	}
	return ScanPages(ctx, r, message.Name, consistency, listQuery, func(resolved *view.Resolution, _ time.Time, result *Page) error {
		if message.RequiresRegularFile && len(result.Entries) > 0 && !isRegularFileAt(result.Entries[0], message.Path) {
			first := &pb.Entry{Path: result.Entries[0].Path, File: result.Entries[0].File, Failure: result.Entries[0].Failure}
			return cmp.Or(send(&pb.FetchPage{Version: listQuery.Version, Entries: []*pb.Entry{first}}),
				errcode.New(errcode.Invalid, "%q in %q is not a regular file", message.Path, message.Name))
		}
		if !message.ChecksUnstable {
			refuseUnstableEntries(result.Entries)
		}
		if !message.ChecksReplaced {
			refuseReplacedEntries(result.Entries)
		}
		if err := recorder.recordEntries(resolved, result.Entries); err != nil {
			return err
		}
		if err := loadBlobs(r.Replica.GetReader(raftgroup.Durability), result.Entries); err != nil {
			return err
		}
		// They precede the entries, after which a client resumes.
		for fingerprints := range slices.Chunk(result.replacedFingerprints, maxPageFingerprintCount) {
			if err := send(&pb.FetchPage{Version: listQuery.Version, ReplacedFingerprints: fingerprints}); err != nil {
				return err
			}
		}
		for entries := range splitByManifests(result.Entries) {
			fetchPage, err := buildFetchPage(r.Core, resolved, entries)
			if err != nil {
				return err
			}
			for _, stripe := range fetchPage.Stripes {
				lowestKeyID = min(lowestKeyID, stripe.KeyId)
			}
			if err := addKeyEpochs(r.Core, fetchPage, lowestKeyID); err != nil {
				return err
			}
			fetchPage.Version, fetchPage.MayMissRenames = listQuery.Version, result.mayMissRenames
			fetchPage.UnconfirmedPaths, listQuery.unconfirmedPaths = listQuery.unconfirmedPaths, nil
			if err := send(fetchPage); err != nil {
				return err
			}
		}
		message.StartAfter, message.Version = result.ResumeAfter, listQuery.Version
		return nil
	})
}

// refuseUnstableEntries is for a client that would return the content of an unstable copy as correct.
func refuseUnstableEntries(entries []*pb.Entry) {
	for _, entry := range entries {
		if entry.IsUnstable && entry.Failure == nil {
			entry.Failure = view.NewRefusal(errcode.Corrupt, "it is unstable: it kept changing while it was saved, so its copy "+
				"may mix several versions; upgrade the client to read it")
		}
	}
}

// splitByManifests ends a run of entries once their ranges and manifests reach MaxPageBytes. It returns one
// run for no entries.
func splitByManifests(entries []*pb.Entry) iter.Seq[[]*pb.Entry] {
	return func(yield func([]*pb.Entry) bool) {
		hasStripe, startIndex, estimatedBytes := map[uint64]bool{}, 0, 0
		for i, entry := range entries {
			if estimatedBytes+len(hasStripe)*stripeBytes >= MaxPageBytes {
				if !yield(entries[startIndex:i]) {
					return
				}
				hasStripe, startIndex, estimatedBytes = map[uint64]bool{}, i, 0
			}
			for stripeID := range blob.GetStripeIDs(entry) {
				hasStripe[stripeID], estimatedBytes = true, estimatedBytes+locationBytes
			}
		}
		yield(entries[startIndex:])
	}
}

// addKeyEpochs adds the epochs of the keys of page. A client of version 1 uses that of lowestKeyID for
// all stripes, so it reads a fetch that has one key and, in any other, the stripes of the oldest.
func addKeyEpochs(core *view.Core, page *pb.FetchPage, lowestKeyID uint64) error {
	keys, evidence, err := core.KeyMonitor.GetKeys()
	for _, key := range keys {
		isOfStripe := func(stripe *pb.Stripe) bool { return stripe.KeyId == key.KeyId }
		isOfCapsule := func(entry *pb.Entry) bool { return entry.Blob != nil && entry.Blob.KeyId == key.KeyId }
		if key.KeyId == lowestKeyID {
			page.KeyEpoch = evidence.SelectEpoch(key)
		} else if slices.ContainsFunc(page.Stripes, isOfStripe) || slices.ContainsFunc(page.Entries, isOfCapsule) {
			page.OtherKeyEpochs = append(page.OtherKeyEpochs, evidence.SelectEpoch(key))
		}
	}
	return err
}

// buildFetchPage adds the collections and stripes that entries need.
func buildFetchPage(core *view.Core, resolved *view.Resolution, entries []*pb.Entry) (*pb.FetchPage, error) {
	fetchPage := &pb.FetchPage{Entries: entries}
	for i, entry := range entries {
		if id := entry.File.CollectionId; i == 0 || id != entries[i-1].File.CollectionId {
			fetchPage.Collections = append(fetchPage.Collections, view.RedactCollection(resolved.FindCollection(id), resolved.User))
		}
	}
	return fetchPage, addStripes(core, fetchPage)
}

// addStripes adds the manifests that the entries of page name, and marks the entries that name a lost one.
func addStripes(core *view.Core, page *pb.FetchPage) error {
	var stripeIDs []uint64
	for _, entry := range page.Entries {
		stripeIDs = slices.AppendSeq(stripeIDs, blob.GetStripeIDs(entry))
	}
	if len(stripeIDs) == 0 {
		return nil
	}
	reader := core.Replica.GetReader(raftgroup.Durability)
	slices.Sort(stripeIDs)
	for _, id := range slices.Compact(stripeIDs) {
		stripe, err := stripestate.GetStripeWithoutHashes(reader, id)
		if err != nil {
			return err
		}
		if stripe == nil {
			return errcode.New(errcode.Unavailable, "stripe %d was deleted during the request", id)
		}
		page.Stripes = append(page.Stripes, TrimStripe(stripe))
	}
	table, err := keyspace.LoadSiteTable(reader)
	if err != nil {
		return err
	}
	isLost := map[uint64]bool{}
	for _, stripe := range page.Stripes {
		if contentstate.IsStripeLost(table, stripe) {
			isLost[stripe.Id] = true
		}
		table.Annotate(stripe)
	}
	for _, entry := range page.Entries {
		for stripeID := range blob.GetStripeIDs(entry) {
			entry.IsCopyLost = entry.IsCopyLost || isLost[stripeID]
		}
	}
	return nil
}

// TrimStripe clears the fields that only writers and repair use.
func TrimStripe(stripe *pb.Stripe) *pb.Stripe {
	stripe.SessionId, stripe.RetiredGroups, stripe.PendingGroups = 0, nil, nil
	return stripe
}

func isRegularFileAt(entry *pb.Entry, path []byte) bool {
	return bytes.Equal(entry.Path, path) && entry.File.GetType() == pb.EntryType_ENTRY_TYPE_FILE
}
