package auditquery

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/cache"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/server/core/catalog/listing"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
	"github.com/fedstore/fedstore/internal/state/access/membership"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
)

// maxCachedSeedPathCount bounds the paths of stripes that one audit keeps. It is 32 full stripes.
const maxCachedSeedPathCount = 1 << 18

// auditFilter turns stored records into those that an audit of one file or subtree reports. Where the
// stored records cannot tell whether a record concerns that path, it reports the record.
type auditFilter struct {
	*view.Request
	resolved *view.Resolution
	// path is within resolved.Name, and empty for all of it.
	path []byte
	// historyIDs are the name and, for a collection, its projects.
	historyIDs []uint64
	// creationNanos is set for a name that was created after a restore or a deletion, and owners if that is a collection.
	creationNanos int64
	owners        map[string]bool
	// hasUnattributedRecords is set once a record is omitted that may be of the collection's owners.
	hasUnattributedRecords bool

	// changes holds, by project, the additions and removals that concern path, oldest first.
	changes map[string][]*pathChange
	// tagVersions holds the project versions that created each tag, in ascending order.
	tagVersions map[projectTag][]uint64
	// isWithdrawn holds whether path has been withdrawn from a view.
	isWithdrawn map[sharing.View]bool
	// isRemoved holds the results of isPathRemoved.
	isRemoved map[projectVersion]bool
	// formerPaths are, in the audit of a project, those that overlap path and were removed or updated.
	formerPaths map[string]bool
	// visibilities is loaded on first use.
	visibilities []*sharing.Visibility
	// orphans holds the results of loadOrphans by project ID.
	orphans map[uint64]map[uint64][]orphanPaths
	seeds   *cache.Cache[uint64, *seedContent]
	// pathsByHash holds the current and saved versions within path, and deletedPathsByStripe the paths that have lost a copy,
	// unless hasOmittedPaths is set.
	pathsByHash          map[blobID][][]byte
	deletedPathsByStripe map[uint64][][]byte
	hasOmittedPaths      bool
	// mayHaveDuplicate is set for a collection if content within path may have, or have had, a copy outside it.
	mayHaveDuplicate bool
	// findUnsavedDuplicate is set for a path of a collection. It scans the collection on its first call.
	findUnsavedDuplicate func() (bool, error)
}

// pathChange is a project version from which on the project may, or cannot, hold a file within a path.
type pathChange struct {
	version   uint64
	isRemoval bool
	// isUnrelated marks an addition whose paths do not overlap the path.
	isUnrelated bool
	// isRestore marks a restore, which may have lost versions.
	isRestore bool
}

// seedContent is the files within an audit's path that the seed of a stripe opens.
type seedContent struct {
	collection *pb.Collection
	paths      [][]byte
	// isPartial is set if the seed may open further files.
	isPartial bool
}

type blobID struct {
	collectionID uint64
	hash         string
}

func getBlobID(file *pb.FileVersion) blobID { return blobID{file.CollectionId, string(file.Hash)} }

func hasOverlap(a, b []byte) bool { return names.IsWithin(a, b) || names.IsWithin(b, a) }

// getPath returns f.path as record would spell it.
func (f *auditFilter) getPath(record *pb.AuditRecord) []byte {
	return getRecordPath(record, f.resolved.Name, f.path)
}

// getRecordPath returns path, which is within name, as record would spell it.
func getRecordPath(record *pb.AuditRecord, name string, path []byte) []byte {
	if record.Name == name {
		return path
	}
	return names.JoinProjectPath(name, path)
}

func (f *auditFilter) hasOverlappingPath(record *pb.AuditRecord) bool {
	selected := f.getPath(record)
	return slices.ContainsFunc(record.Paths, func(path []byte) bool { return hasOverlap(path, selected) })
}

// loadChanges sets f.changes from the histories, and from the further paths of stages in the sites' logs.
func (f *auditFilter) loadChanges(ctx context.Context, reportProgress func() error) error {
	f.changes, f.formerPaths = map[string][]*pathChange{}, map[string]bool{}
	f.tagVersions, f.isWithdrawn = map[projectTag][]uint64{}, map[sharing.View]bool{}
	f.isRemoved = map[projectVersion]bool{}
	undecided := map[uint64]*pathChange{}
	for _, id := range f.historyIDs {
		var previousVersion uint64
		err := sharing.ScanHistory(f.Replica.GetReader(raftgroup.Access), id, func(record *pb.AuditRecord) error {
			if tag := (projectTag{id, record.Tag}); record.Action == "tag" {
				f.tagVersions[tag] = append(f.tagVersions[tag], record.ProjectVersion)
			}
			f.addFormerPaths(record)
			change := f.toPathChange(record, previousVersion)
			previousVersion = max(previousVersion, record.ProjectVersion)
			if change != nil {
				f.changes[record.Name] = append(f.changes[record.Name], change)
			}
			if change != nil && record.StageId != 0 && !f.hasOverlappingPath(record) {
				undecided[record.StageId] = change
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	if len(undecided) == 0 {
		return nil
	}
	message := &pb.ReadAuditRequest{Name: f.resolved.Name, Path: f.path, SelectsStages: true}
	sources, err := mergeAuditLogs(ctx, f.Core, nil, message, reportProgress, func(record *pb.AuditRecord) error {
		if change := undecided[record.StageId]; change != nil {
			change.isUnrelated = !f.hasOverlappingPath(record)
			if !change.isUnrelated {
				delete(undecided, record.StageId)
			}
		}
		return reportProgress()
	})
	// The record with the path may be among the lost or expired ones, or at a lost site.
	isIncomplete := func(source *auditSource) bool {
		site := membership.FindSite(f.Runtime.Trust.GetRegistry(), source.site)
		return errcode.Get(source.err) == errcode.Corrupt || site.GetState() == pb.SiteState_SITE_STATE_LOST
	}
	if slices.ContainsFunc(sources, isIncomplete) {
		for _, change := range undecided {
			change.isUnrelated = false
		}
	}
	return err
}

var errTooManyPaths = errors.New("the audit's path has too many files")

// loadHashes sets f.pathsByHash and f.deletedPathsByStripe. A record names only the path from which its blob was first
// read, and its seed opens every renamed or duplicated file of that hash.
func (f *auditFilter) loadHashes(ctx context.Context, name string) error {
	f.pathsByHash = map[blobID][][]byte{}
	copyCounts := map[blobID]uint64{}
	pathCount, listQuery := 0, &listing.Query{Path: f.path, Recursive: true, IncludeVersions: true}
	addPage := func(_ *view.Resolution, _ time.Time, result *listing.Page) error {
		for _, entry := range result.Entries {
			if file := entry.File; file.Size > 0 {
				f.pathsByHash[getBlobID(file)] = append(f.pathsByHash[getBlobID(file)], file.Path)
				if entry.Durable {
					copyCounts[getBlobID(file)]++
				}
			}
		}
		pathCount += len(result.Entries)
		if pathCount > maxCachedSeedPathCount {
			return errTooManyPaths
		}
		return nil
	}
	err := listing.ScanPages(ctx, f.Request, name, &pb.Consistency{Linearizable: true}, listQuery, addPage)
	// The traces have paths that a project never had. They follow the listing, which misses a copy that is deleted meanwhile.
	if f.resolved.Project == nil && (err == nil || errcode.Get(err) == errcode.NotFound) {
		if err = f.loadDeletedPaths(); err == nil {
			f.mayHaveDuplicate, err = f.hasFurtherCopy(copyCounts)
		}
	}
	// Corrupt means that the project has changed during the listing.
	f.hasOmittedPaths = errors.Is(err, errTooManyPaths) || errcode.Get(err) == errcode.Corrupt
	f.mayHaveDuplicate = f.mayHaveDuplicate || f.hasOmittedPaths && f.resolved.Project == nil
	if f.hasOmittedPaths || errcode.Get(err) == errcode.NotFound {
		return nil
	}
	return err
}

// hasFurtherCopy reports whether a blob of f.pathsByHash has more copies than copyCounts has for it, or has lost one of several.
func (f *auditFilter) hasFurtherCopy(copyCounts map[blobID]uint64) (bool, error) {
	manifests := f.Replica.GetReader(raftgroup.Durability)
	for id := range f.pathsByHash {
		blob, err := contentstate.GetBlob(manifests, id.collectionID, []byte(id.hash))
		if err != nil || blob != nil && (blob.CopyCount > copyCounts[id] || blob.HadDuplicate) {
			return err == nil, err
		}
	}
	return false, nil
}

// hasDuplicateVersion reports whether a current or saved version outside f.path has content of f.pathsByHash.
func (f *auditFilter) hasDuplicateVersion(ctx context.Context, reportProgress func() error) (bool, error) {
	errFound := errors.New("the collection has a duplicate")
	query := &listing.Query{Recursive: true, IncludeVersions: true}
	err := listing.ScanPages(ctx, f.Request, f.resolved.Name, &pb.Consistency{Linearizable: true}, query,
		func(_ *view.Resolution, _ time.Time, page *listing.Page) error {
			for _, entry := range page.Entries {
				if len(f.pathsByHash[getBlobID(entry.File)]) > 0 && !names.IsWithin(entry.File.Path, f.path) {
					return errFound
				}
			}
			return reportProgress()
		})
	// After Corrupt, the collection has changed during the listing, and a duplicate is possible.
	if code := errcode.Get(err); errors.Is(err, errFound) || code == errcode.Corrupt || code == errcode.NotFound {
		return code != errcode.NotFound, nil
	}
	return false, err
}

// loadDeletedPaths sets f.deletedPathsByStripe for the audit of a collection.
func (f *auditFilter) loadDeletedPaths() error {
	f.deletedPathsByStripe = map[uint64][][]byte{}
	pathCount, manifests := 0, f.Replica.GetReader(raftgroup.Durability)
	return contentstate.ScanPathTraces(manifests, f.resolved.GetID(), f.path, func(path []byte, stripeID uint64) error {
		if pathCount++; pathCount > maxCachedSeedPathCount {
			return errTooManyPaths
		}
		f.deletedPathsByStripe[stripeID] = append(f.deletedPathsByStripe[stripeID], bytes.Clone(path))
		return nil
	})
}

// toPathChange returns nil for a record of the history that cannot concern f.path.
func (f *auditFilter) toPathChange(record *pb.AuditRecord, previousVersion uint64) *pathChange {
	change, selected := &pathChange{version: record.ProjectVersion}, f.getPath(record)
	switch {
	case record.Action == "restore":
		change.version, change.isRestore = previousVersion+1, true // The additions of the versions in between are lost.
	case record.Action == "remove":
		change.isRemoval = true
		// A removal of federation version 1 has no version that orders it with the reads.
		isCovering := func(path []byte) bool { return names.IsWithin(selected, path) }
		if change.version == 0 || record.Tag != "" || !slices.ContainsFunc(record.Paths, isCovering) {
			return nil
		}
	case f.hasOverlappingPath(record), record.OmittedPathCount > 0:
	case record.StageId != 0:
		change.isUnrelated = true
	default:
		return nil
	}
	return change
}

// mayHoldPath reports whether project may have had a file within f.path at version, or ever if that is 0.
func (f *auditFilter) mayHoldPath(project string, version uint64) bool {
	for _, change := range slices.Backward(f.changes[project]) {
		if version == 0 && change.isRemoval || version != 0 && change.version > version || change.isUnrelated {
			continue
		}
		return !change.isRemoval
	}
	return false
}

func (f *auditFilter) isPublished(stageID uint64) (bool, error) {
	for _, id := range f.historyIDs[len(f.visibilities):] {
		visibility, err := sharing.LoadVisibility(f.Replica.GetReader(raftgroup.Access), id, sharing.LatestVersion)
		if err != nil {
			return false, err
		}
		f.visibilities = append(f.visibilities, visibility)
	}
	return slices.ContainsFunc(f.visibilities, func(v *sharing.Visibility) bool { return v.IsPublished(stageID) }), nil
}

// loadCreation sets f.creationNanos and f.owners.
func (f *auditFilter) loadCreation() error {
	reader := f.Replica.GetReader(raftgroup.Access)
	isReused, err := sharing.HasDeletedProject(reader, f.resolved.Name)
	if err != nil || !raftgroup.IsLaterHistory(f.resolved.GetID(), 0) && (!isReused || f.resolved.Project == nil) {
		return err
	}
	f.owners = map[string]bool{}
	return sharing.ScanHistory(reader, f.resolved.GetID(), func(record *pb.AuditRecord) error {
		f.creationNanos = cmp.Or(f.creationNanos, record.TimeNs)
		switch {
		case record.IsProject:
			return kv.ErrStopScan
		case record.Action == "publish":
			f.owners[record.User] = true
		case record.Action == "transfer":
			f.owners[record.TargetUser] = true
		}
		return nil
	})
}

// isOfLostCollection reports whether record concerns a lost collection of another owner. IDs cannot tell, because an
// agent publishes its lost collection again under a new one.
func (f *auditFilter) isOfLostCollection(record *pb.AuditRecord) bool {
	switch owner := record.CollectionOwners[f.resolved.Name]; {
	case f.creationNanos == 0 || f.owners[record.User] || record.StageId != 0:
		return false
	case owner != "":
		return !f.owners[owner]
	case !record.IsProject && record.NameId != 0:
		return record.NameId != f.resolved.GetID()
	case record.TimeNs >= f.creationNanos || slices.Contains(f.historyIDs, record.NameId):
		return false
	default:
		// Only its owner uses a collection other than through a project.
		f.hasUnattributedRecords = f.hasUnattributedRecords || record.IsProject
		return true
	}
}

// isOfLostNamesake reports whether record concerns an earlier holder of the name, which a restore has lost.
func (f *auditFilter) isOfLostNamesake(record *pb.AuditRecord) bool {
	switch project := f.resolved.Project; {
	case record.Site == "":
		return false
	case project == nil:
		return record.IsProject && record.Name == f.resolved.Name || f.isOfLostCollection(record)
	case record.NameId != 0:
		return record.NameId != project.Id
	default:
		return record.TimeNs < f.creationNanos && record.StageId == 0
	}
}

// filterRecord visits what the audit reports of record, which it modifies.
func (f *auditFilter) filterRecord(record *pb.AuditRecord, visit func(*pb.AuditRecord) error) error {
	if f.isOfLostNamesake(record) {
		return nil
	}
	record.CollectionOwners = nil
	selected, hasPaths := f.getPath(record), len(record.Paths) > 0
	isHistoryLost := record.NameId != 0 && !slices.Contains(f.historyIDs, record.NameId)
	isRelevant := !record.IsProject || isHistoryLost || len(f.path) == 0 || f.mayHoldPath(record.Name, 0)
	switch {
	case record.StageId != 0 && record.Site == "":
		record.OmittedPathCount = 0 // A site's log has those paths.
	case record.StageId != 0:
		if isPublished, err := f.isPublished(record.StageId); !isPublished {
			return err
		}
	case record.Action == view.ActionReadKeys:
		if err := f.expandSeeds(record, visit); err != nil {
			return err
		}
		// A seed whose files are unknown may open this content under a path of any project.
		isRelevant = isRelevant || f.mayHaveDuplicate && len(record.StripeIds) > 0
		if !isRelevant && len(record.StripeIds) > 0 && f.findUnsavedDuplicate != nil {
			var err error
			if isRelevant, err = f.findUnsavedDuplicate(); err != nil {
				return err
			}
		}
	case record.Action == "fetch" && record.Tag != "" && len(f.path) > 0 && !isHistoryLost:
		var err error
		if isRelevant, err = f.mayTagServePath(record); err != nil {
			return err
		}
	case record.Action == "fetch" && record.IsProject && len(f.path) > 0:
		mayServe, err := f.mayServePath(record, record.ProjectVersion)
		if err != nil {
			return err
		}
		isRelevant = isHistoryLost || mayServe
	}
	record.Paths = slices.DeleteFunc(record.Paths, func(path []byte) bool {
		return !names.IsWithin(path, selected) && (!isRelevant || !names.IsWithin(selected, path))
	})
	if len(record.Paths) > 0 || isRelevant && (!hasPaths || record.OmittedPathCount > 0) {
		return visit(record)
	}
	return nil
}

// expandSeeds visits one record for each seed that record has authorized, with the files that it opens.
// The roots of collections, which stand for the seeds, stay in record only if the files of one are not all known.
func (f *auditFilter) expandSeeds(record *pb.AuditRecord, visit func(*pb.AuditRecord) error) error {
	paths, stripeIDs := record.Paths, record.StripeIds
	record.Paths, record.StripeIds = nil, nil
	for _, stripeID := range stripeIDs {
		seed, err := f.getSeedContent(stripeID)
		if err != nil {
			return err
		}
		if seed == nil || seed.isPartial {
			record.StripeIds = append(record.StripeIds, stripeID)
		}
		if seed != nil && len(seed.paths) > 0 {
			expanded := proto.CloneOf(record)
			expanded.StripeIds, expanded.Paths = []uint64{stripeID}, slices.Clone(seed.paths)
			for i := 0; i < len(expanded.Paths) && record.IsProject; i++ {
				expanded.Paths[i] = names.JoinProjectPath(seed.collection.Name, expanded.Paths[i])
			}
			if err := visit(expanded); err != nil {
				return err
			}
		}
	}
	record.Paths = slices.DeleteFunc(paths, func(path []byte) bool {
		isRoot := len(path) == 0 || record.IsProject && !bytes.ContainsRune(path, '/')
		return isRoot && len(record.StripeIds) == 0
	})
	return nil
}

// getSeedContent returns nil if this replica does not have the stripe's records.
func (f *auditFilter) getSeedContent(stripeID uint64) (*seedContent, error) {
	if seed, isCached := f.seeds.Get(stripeID); isCached {
		return seed, nil
	}
	manifests := f.Replica.GetReader(raftgroup.Durability)
	stripe, err := stripestate.GetStripeWithoutHashes(manifests, stripeID)
	if stripe == nil {
		return nil, err
	}
	seed, hasRecords := &seedContent{collection: f.resolved.FindCollection(stripe.CollectionId)}, false
	if seed.collection == nil {
		return seed, nil
	}
	err = stripestate.ScanPackItems(manifests, stripeID, func(record *pb.PackItem) error {
		hasRecords = true
		if names.IsWithin(f.resolved.ToNamePath(seed.collection, record.File.Path), f.path) {
			seed.paths = append(seed.paths, bytes.Clone(record.File.Path))
		}
		if record.Record != nil {
			seed.paths = append(seed.paths, f.pathsByHash[getBlobID(record.File)]...)
			seed.isPartial = f.hasOmittedPaths
		}
		return nil
	})
	if err != nil || !hasRecords {
		return nil, err
	}
	seed.paths = append(seed.paths, f.deletedPathsByStripe[stripeID]...)
	slices.SortFunc(seed.paths, bytes.Compare)
	seed.paths = slices.CompactFunc(seed.paths, bytes.Equal)
	f.seeds.SetWeighted(stripeID, seed, 1+len(seed.paths))
	return seed, nil
}
