package contentstate

import (
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/blob"
	"github.com/fedstore/fedstore/internal/format/pack"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
	"github.com/fedstore/fedstore/internal/state/durability/usagestate"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// The stores of a compaction's target keep a copy of its manifest. A restore adds that stripe to an earlier backup,
// and moves the references of deleted stripes into it. No compaction changes the origin address of a range or the
// blocks of an extent, so the last of any number of successive targets suffices.

// GetManifestCopy returns nil unless stripeID is committed. The groups have their stores' addresses.
func GetManifestCopy(reader kv.Reader, table *keyspace.SiteTable, stripeID uint64) (*pb.ManifestCopy, error) {
	stripe, err := stripestate.GetStripe(reader, stripeID)
	if stripe == nil {
		return nil, err
	}
	items, isCommitted, err := reader.Get(keyspace.EncodeKey(keyspace.PrefixItems, stripeID))
	if !isCommitted {
		return nil, err
	}
	table.Annotate(stripe)
	blobs, err := describeBlobs(reader, stripeID)
	return &pb.ManifestCopy{Stripe: stripe, Items: items, Blobs: blobs}, err
}

// TargetRecovery moves the references of deleted stripes to later targets. It follows PrepareRestore.
type TargetRecovery struct {
	// Sites are those of the newest known registry, which has the regions of the sites that followed the backup.
	Sites []*pb.Site

	tx    kv.Writer
	entry kv.LogEntry
	// sourceIDs has the deleted stripes by the content of their items.
	sourceIDs    map[blobKey][]uint64
	isDeleted    map[uint64]bool
	savedStripes []savedLaterStripe
	// extentFiles has the files of their items of format 1.
	extentFiles map[blobKey][]*pb.FileVersion
	// resavedRoots and stripesByOrigin, which has the holders of each origin stripe's records, serve ReplaceBlobs.
	resavedRoots    []resavedRoot
	stripesByOrigin map[uint64][]*laterStripe
}

// laterStripe is a stripe that followed the backup, with a legal placement.
type laterStripe struct {
	manifest       *pb.ManifestCopy
	items          []*pb.PackItem
	locations      *targetTable
	replacesSource func(sourceID uint64) bool
}

// savedLaterStripe is a laterStripe that has been added to the state.
type savedLaterStripe struct {
	stripe *pb.Stripe
	// recordBytes excludes abandoned records.
	recordBytes uint64
}

// NewTargetRecovery returns the recovery of the referenced stripes with deletedIDs.
func NewTargetRecovery(tx kv.Writer, entry kv.LogEntry, deletedIDs []uint64) (*TargetRecovery, error) {
	r := &TargetRecovery{
		tx: tx, entry: entry, sourceIDs: map[blobKey][]uint64{}, isDeleted: map[uint64]bool{},
		stripesByOrigin: map[uint64][]*laterStripe{}, extentFiles: map[blobKey][]*pb.FileVersion{},
	}
	for _, stripeID := range deletedIDs {
		r.isDeleted[stripeID] = true
		err := stripestate.ScanPackItems(tx, stripeID, func(item *pb.PackItem) error {
			key := newBlobKey(item.File.CollectionId, item.File.Hash)
			r.sourceIDs[key] = append(r.sourceIDs[key], stripeID)
			if item.Record == nil {
				r.extentFiles[key] = append(r.extentFiles[key], item.File)
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return r, nil
}

// AddTarget changes no state unless manifest has bytes of a deleted stripe for which replacesSource is true.
func (r *TargetRecovery) AddTarget(manifest *pb.ManifestCopy, replacesSource func(sourceID uint64) bool) error {
	t, err := BeginTransaction(r.tx, r.entry)
	if err != nil {
		return err
	}
	t.KeepsFragments = true
	target := manifest.Stripe
	if known, err := stripestate.GetStripeWithoutHashes(r.tx, target.Id); known != nil || err != nil {
		return err
	}
	items, _ := parseItems(target, manifest.Items)
	if len(items) == 0 || target.Id >= r.entry.Index {
		return nil
	}
	target.RetiredGroups, target.PendingGroups = nil, nil
	if err := t.addTargetStores(target, r.Sites); err != nil || placement.Validate(target, t.Table) != nil {
		return err
	}
	later := &laterStripe{manifest, items, newTargetTable(items), replacesSource}
	if err := r.moveReferences(t, later); err != nil {
		return err
	}
	return r.noteResavedContent(later)
}

func (r *TargetRecovery) moveReferences(t *Transaction, target *laterStripe) error {
	s := t.newStripeSwitch()
	defer s.cursor.Close()
	s.targets, s.locations = []*pb.Stripe{target.manifest.Stripe}, target.locations
	var sourceIDs []uint64
	for _, item := range target.items {
		sourceIDs = append(sourceIDs, r.listSourceIDs(item)...)
	}
	slices.Sort(sourceIDs)
	for _, sourceID := range slices.Compact(sourceIDs) {
		if !target.replacesSource(sourceID) {
			continue
		}
		if err := s.planRecovery(sourceID); err != nil {
			return err
		}
	}
	if len(s.blobMoves)+len(s.movedCopies) == 0 {
		return nil
	}
	if err := r.saveLaterStripe(t, target, s.locations.hasGarbage(s.targets[0])); err != nil {
		return err
	}
	if err := errors.Join(s.saveMovedCopies(), s.saveMovedBlobs()); err != nil {
		return err
	}
	return errors.Join(t.applyReferenceChanges(s.references), t.FlushTable())
}

func (r *TargetRecovery) listSourceIDs(item *pb.PackItem) []uint64 {
	return r.sourceIDs[newBlobKey(item.File.CollectionId, item.File.Hash)]
}

// saveLaterStripe adds later to the state without a reference, unless it is there. The caller flushes the table.
func (r *TargetRecovery) saveLaterStripe(t *Transaction, later *laterStripe, mayHaveGarbage bool) error {
	if known, err := stripestate.GetStripeWithoutHashes(t.Tx, later.manifest.Stripe.Id); known != nil || err != nil {
		return err
	}
	manifest := proto.CloneOf(later.manifest)
	if err := t.addTargetStores(manifest.Stripe, r.Sites); err != nil {
		return err
	}
	if err := t.saveRecoveredTarget(manifest); err != nil {
		return err
	}
	r.savedStripes = append(r.savedStripes, savedLaterStripe{manifest.Stripe, sumRecordBytes(later.items)})
	return errors.Join(t.saveSummary(manifest.Stripe, getItemRange(later.items)),
		t.indexForCompaction(manifest.Stripe, len(later.items), mayHaveGarbage))
}

// sumRecordBytes returns the bytes that a stripe has of those of its items that are not abandoned.
func sumRecordBytes(items []*pb.PackItem) (size uint64) {
	for _, item := range items {
		switch {
		case item.Abandoned:
		case item.Record == nil:
			size += pack.GetRecordSize(item.File.Size, item.Extent.FirstBlock, item.Extent.BlockCount)
		default:
			for _, run := range GetMovedRecord(item).Runs {
				size += run.Length
			}
		}
	}
	return size
}

// recordRecoveredStripes lets the stores delete the saved stripes of whose records the restored state references every
// byte. Any other byte may belong to the only copy of a file that a later backup names.
func (r *TargetRecovery) recordRecoveredStripes(t *Transaction) error {
	restore := stripestate.GetLastRestore(t.Header.Restores)
	for _, saved := range r.savedStripes {
		source, err := loadCompactionSource(t.Tx, saved.stripe, nil)
		if err != nil {
			return err
		}
		if source.load.liveBytes == saved.recordBytes {
			restore.RecoveredStripeIds = append(restore.RecoveredStripeIds, saved.stripe.Id)
		}
	}
	return t.SetMessage(keyspace.EncodeKey(keyspace.PrefixHeader), t.Header)
}

// planRecovery is planMoves for the references whose bytes the one target has. The others stay in the source.
func (s *stripeSwitch) planRecovery(sourceID uint64) error {
	source, err := stripestate.GetStripeWithoutHashes(s.Tx, sourceID)
	if source == nil || source.FormatVersion != s.targets[0].FormatVersion || source.KeyId != s.targets[0].KeyId {
		return err
	}
	s.sources = append(s.sources, source)
	if source.FormatVersion == blob.FormatVersion {
		return ScanStripeBlobs(s.Tx, source.CollectionId, sourceID, func(user *Blob) error {
			ranges, err := user.ListRangesInStripe(s.Tx, sourceID)
			ranges = slices.DeleteFunc(slices.Clone(ranges), func(blobRange *pb.BlobRange) bool {
				located, _ := s.locations.locateRange(blobRange)
				return located == nil
			})
			if err != nil || len(ranges) == 0 {
				return err
			}
			move := s.getBlobMove(user)
			header := move.Blob.Blob
			if root, maskedKey := s.locations.locateRange(header.Root); root != nil && GetRangeStripeID(header.Root) == sourceID {
				header.Root, header.MaskedRecordKey = root, maskedKey
			}
			return s.planRangeMoves(move, ranges)
		})
	}
	return scanLiveExtents(s.Tx, sourceID, func(item *pb.PackItem, owner *pb.DurableCopy, extentIndex int) error {
		if s.locations.locateExtent(item) == nil {
			return nil
		}
		return s.planExtentMove(item, owner, extentIndex)
	})
}

// saveRecoveredTarget reserves and commits the stripe of manifest. Its bytes are on the disks, so it needs no pledge.
func (t *Transaction) saveRecoveredTarget(manifest *pb.ManifestCopy) error {
	target := manifest.Stripe
	fragmentBytes, err := placement.GetFragmentBytes(target)
	if err != nil {
		return err
	}
	commit := &pb.CommitStripeCommand{PackCapsule: target.PackCapsule, Items: manifest.Items}
	for i, group := range target.Groups {
		t.Table.AddUsage(group, int64(fragmentBytes))
		for _, fragment := range group.Fragments {
			commit.FragmentHashes = append(commit.FragmentHashes, fragment.Hash)
			t.RequireConfirmation(placement.GetDisk(t.EditStore(group), fragment.DiskId), t.Header.LastStripeId)
		}
		target.Groups[i] = stripestate.NewPlacement(group, group.Generation)
	}
	target.ReferenceCount, target.ReplacedLogIndex = 0, 0
	t.Header.ReservedStripeCount++
	return errors.Join(t.AddLayoutUsage(target, 1), stripestate.AddKeyUsage(t.Header, target, 1),
		usagestate.AddStripe(t.GetKeyspace(), target, 1),
		t.saveManifest(&pb.ProtectSession{}, target, commit), t.SaveStripe(target),
		// The backup may have had its reservation, which PrepareRestore has deleted.
		t.DeleteKey(keyspace.EncodeKey(keyspace.PrefixDeletedStripe, target.Id)), t.DeleteKey(keyspace.EncodeKey(keyspace.PrefixDeletedItems, target.Id)))
}
