package catalog

import (
	"bytes"
	"cmp"
	"context"
	"iter"
	"math"
	"slices"

	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/format/blob"
	"github.com/fedstore/fedstore/internal/state/durability"
)

func (s *server) ResolveFetch(message *pb.ResolveFetchRequest, stream grpc.ServerStreamingServer[pb.FetchPage]) error {
	return serveStream(s, message, stream, (*request).resolveFetch, pb.CatalogClient.ResolveFetch)
}

func (r *request) resolveFetch(ctx context.Context, message *pb.ResolveFetchRequest, send func(*pb.FetchPage) error) error {
	listing := &query{path: message.Path, startAfter: message.StartAfter, recursive: true, includeExtents: true, atNanos: message.AtNs}
	listing.includeParents, listing.selectedPaths = message.IncludeParentDirectories, message.SelectedPaths
	listing.version, listing.snapshotID = message.Version, message.SnapshotId
	isAudited, lowestKeyID := false, uint64(math.MaxUint64)
	return r.scanPages(ctx, message.Name, &pb.Consistency{Linearizable: true}, listing, func(resolved *resolution, _ []raftgroup.ID, result *page) error {
		if message.RequiresRegularFile && len(result.entries) > 0 && !isRegularFileAt(result.entries[0], message.Path) {
			first := &pb.Entry{Path: result.entries[0].Path, File: result.entries[0].File, Failure: result.entries[0].Failure}
			return cmp.Or(send(&pb.FetchPage{Version: listing.version, Entries: []*pb.Entry{first}}),
				errcode.New(errcode.Invalid, "%q in %q is not a regular file", message.Path, message.Name))
		}
		if !isAudited {
			if err := r.recordRead(resolved, &pb.AuditRecord{Action: "fetch", Paths: getFetchedPaths(resolved, message)}); err != nil {
				return err
			}
			isAudited = true
		}
		if err := loadBlobs(r.replica.GetReader(raftgroup.Durability), result.entries); err != nil {
			return err
		}
		for entries := range splitByManifests(result.entries) {
			fetchPage, err := r.buildFetchPage(resolved, entries)
			if err != nil {
				return err
			}
			for _, stripe := range fetchPage.Stripes {
				lowestKeyID = min(lowestKeyID, stripe.KeyId)
			}
			if err := r.addKeyEpochs(fetchPage, lowestKeyID); err != nil {
				return err
			}
			fetchPage.Version = listing.version
			if err := send(fetchPage); err != nil {
				return err
			}
		}
		message.StartAfter, message.Version = result.resumeAfter, listing.version
		return nil
	})
}

// splitByManifests ends a run of entries once their ranges and manifests reach maxPageBytes. It returns one
// run for no entries.
func splitByManifests(entries []*pb.Entry) iter.Seq[[]*pb.Entry] {
	return func(yield func([]*pb.Entry) bool) {
		hasStripe, startIndex, estimatedBytes := map[uint64]bool{}, 0, 0
		for i, entry := range entries {
			if estimatedBytes+len(hasStripe)*stripeBytes >= maxPageBytes {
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

// getFetchedPaths names each collection of a whole project, so that its owner sees the fetch.
func getFetchedPaths(resolved *resolution, message *pb.ResolveFetchRequest) (paths [][]byte) {
	requestedPaths := message.SelectedPaths
	if len(requestedPaths) == 0 {
		requestedPaths = [][]byte{message.Path}
	}
	for _, path := range requestedPaths {
		for _, collection := range resolved.selectCollections(path) {
			paths = append(paths, resolved.toNamePath(collection, resolved.toCollectionPath(path)))
		}
	}
	return paths
}

// addKeyEpochs adds the epochs of the keys of page. A client of version 1 uses that of lowestKeyID for
// all stripes, so it reads a fetch that has one key and, in any other, the stripes of the oldest.
func (s *server) addKeyEpochs(page *pb.FetchPage, lowestKeyID uint64) error {
	keys, evidence, err := s.keyMonitor.GetKeys()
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
func (s *server) buildFetchPage(resolved *resolution, entries []*pb.Entry) (*pb.FetchPage, error) {
	fetchPage := &pb.FetchPage{Entries: entries}
	for i, entry := range entries {
		if id := entry.File.CollectionId; i == 0 || id != entries[i-1].File.CollectionId {
			fetchPage.Collections = append(fetchPage.Collections, redactCollection(resolved.findCollection(id), resolved.User))
		}
	}
	return fetchPage, s.addStripes(fetchPage)
}

// addStripes adds the manifests that the entries of page name, and marks the entries that name a lost one.
func (s *server) addStripes(page *pb.FetchPage) error {
	var stripeIDs []uint64
	for _, entry := range page.Entries {
		stripeIDs = slices.AppendSeq(stripeIDs, blob.GetStripeIDs(entry))
	}
	if len(stripeIDs) == 0 {
		return nil
	}
	reader := s.replica.GetReader(raftgroup.Durability)
	slices.Sort(stripeIDs)
	for _, id := range slices.Compact(stripeIDs) {
		stripe, err := durability.GetStripeWithoutHashes(reader, id)
		if err != nil {
			return err
		}
		if stripe == nil {
			return errcode.New(errcode.Unavailable, "stripe %d was deleted during the request", id)
		}
		page.Stripes = append(page.Stripes, trimStripe(stripe))
	}
	table, err := durability.LoadSiteTable(reader)
	if err != nil {
		return err
	}
	isLost := map[uint64]bool{}
	for _, stripe := range page.Stripes {
		if durability.IsStripeLost(table, stripe) {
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

// trimStripe clears the fields that only writers and repair use.
func trimStripe(stripe *pb.Stripe) *pb.Stripe {
	stripe.SessionId, stripe.RetiredGroups, stripe.PendingGroups = 0, nil, nil
	return stripe
}

func isRegularFileAt(entry *pb.Entry, path []byte) bool {
	return bytes.Equal(entry.Path, path) && entry.File.GetType() == pb.EntryType_ENTRY_TYPE_FILE
}
