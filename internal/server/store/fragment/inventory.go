package fragment

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"maps"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/store/disk"
)

// InventoryEntry pairs the manifest of one stripe with its files. The two were read at different
// times, so a mismatch is only a reason to look at the stripe again.
type InventoryEntry struct {
	StripeID uint64
	// Location is nil if no manifest places a group at the store.
	Location *Location
	// DiskIDs are the working disks that have a fragment, and replacementDiskIDs a replacement.
	DiskIDs, replacementDiskIDs []uint64
	// inodes has the inode number of the fragment on each of DiskIDs.
	inodes []uint64
}

// getInode returns 0 if the disk's directory did not list the stripe's fragment.
func (e *InventoryEntry) getInode(diskID uint64) uint64 {
	if index := slices.Index(e.DiskIDs, diskID); index >= 0 {
		return e.inodes[index]
	}
	return 0
}

// HasUnreferencedFiles reports whether the entry has a file that its manifest does not name.
func (e *InventoryEntry) HasUnreferencedFiles() bool {
	return len(e.replacementDiskIDs) > 0 ||
		slices.ContainsFunc(e.DiskIDs, func(diskID uint64) bool { return e.Location == nil || !HasDisk(e.Location.Group, diskID) })
}

// groupLister lists the committed groups of the store.
type groupLister interface {
	ListGroups(ctx context.Context, startAfter uint64) ([]*pb.StoreGroup, error)
}

// ListInventory yields, in the order of their IDs after startAfter, the stripes that have a file or a
// committed group at the store. It holds one page of manifests and one directory's names at a time.
// It ends with an error if the cores fail. It passes to skip, and continues after, the error of a directory
// that it cannot list or of a manifest that it cannot interpret.
func ListInventory(
	ctx context.Context, disks *disk.Set, views groupLister, startAfter uint64, skip func(error),
) iter.Seq2[*InventoryEntry, error] {
	return func(yield func(*InventoryEntry, error) bool) {
		nextFiles, stop := iter.Pull(ListFiles(ctx, disks, startAfter, skip))
		defer stop()
		files, _ := nextFiles()
		for isLastPage := false; !isLastPage; {
			page, err := views.ListGroups(ctx, startAfter)
			if err != nil {
				yield(nil, err)
				return
			}
			for isLastPage = len(page) == 0; len(page) > 0 || isLastPage && files != nil; {
				entry := files
				if len(page) > 0 && (files == nil || page[0].GetStripe().GetId() < files.StripeID) {
					entry = &InventoryEntry{StripeID: page[0].GetStripe().GetId()}
				}
				if len(page) > 0 && page[0].GetStripe().GetId() == entry.StripeID {
					listed := page[0]
					location, err := NewLocation(listed.GetStripe(), int(listed.GetGroupIndex()), listed.GetGroup())
					if err == nil {
						entry.Location = &location
					} else {
						skip(err)
					}
					startAfter, page = entry.StripeID, page[1:]
				}
				if !yield(entry, nil) {
					return
				}
				if entry == files {
					files, _ = nextFiles()
				}
			}
		}
	}
}

// ListFiles yields entries without locations. It ignores names that the store would not have written.
func ListFiles(ctx context.Context, disks *disk.Set, startAfter uint64, skip func(error)) iter.Seq[*InventoryEntry] {
	return func(yield func(*InventoryEntry) bool) {
		sources := disks.ListWritable()
		var directoryNumbers []uint64
		for diskID, source := range sources {
			root := source.GetFragmentDirectory()
			for _, listed := range disks.ListEntries(ctx, diskID, source, root, skip) {
				name := listed.Name
				if strings.HasSuffix(name, disk.DamagedSuffix) {
					disks.Problems.AddProblem("directory_damaged", fmt.Sprintf(
						"%q could not be listed and was replaced; check the file system, and then delete it",
						filepath.Join(root, name)))
				}
				if number, err := strconv.ParseUint(name, 16, 64-disk.DirectoryIDBitCount); err == nil && number >= startAfter>>disk.DirectoryIDBitCount {
					directoryNumbers = append(directoryNumbers, number)
				}
			}
		}
		slices.Sort(directoryNumbers)
		for _, number := range slices.Compact(directoryNumbers) {
			entries := listDirectory(ctx, disks, sources, number, skip)
			for _, stripeID := range slices.Sorted(maps.Keys(entries)) {
				if stripeID > startAfter && !yield(entries[stripeID]) {
					return
				}
			}
		}
	}
}

// listDirectory returns the files in one stripe directory of all disks, by stripe ID.
func listDirectory(
	ctx context.Context, disks *disk.Set, sources map[uint64]*disk.Disk, number uint64, skip func(error),
) map[uint64]*InventoryEntry {
	entries := map[uint64]*InventoryEntry{}
	var mutex sync.Mutex
	var listing sync.WaitGroup
	for diskID, source := range sources {
		listing.Go(func() {
			var listingError error
			directory := filepath.Dir(source.GetFragmentPath(number << disk.DirectoryIDBitCount))
			files := disks.ListEntries(ctx, diskID, source, directory, func(err error) { listingError = err })
			mutex.Lock()
			defer mutex.Unlock()
			if listingError != nil {
				skip(listingError)
			}
			for _, file := range files {
				name, isReplacement := strings.CutSuffix(file.Name, disk.ReplacementSuffix)
				stripeID, err := strconv.ParseUint(name, 10, 64)
				if err != nil || stripeID>>disk.DirectoryIDBitCount != number {
					continue
				}
				entry := entries[stripeID]
				if entry == nil {
					entry = &InventoryEntry{StripeID: stripeID}
					entries[stripeID] = entry
				}
				if isReplacement {
					entry.replacementDiskIDs = append(entry.replacementDiskIDs, diskID)
				} else {
					entry.DiskIDs, entry.inodes = append(entry.DiskIDs, diskID), append(entry.inodes, file.Inode)
				}
			}
		})
	}
	listing.Wait()
	return entries
}

// FileReport describes the files of a stripe that its manifest does not reference.
type FileReport struct {
	// Orphans has a description of each dead file, and PreservedPaths the files that the store must keep.
	Orphans, PreservedPaths []string
	// GroupIndexes has the groups to which the readable files belong, referenced or not.
	GroupIndexes []int
}

// ClassifyFiles examines the entry's files that still exist.
func (e *InventoryEntry) ClassifyFiles(disks *disk.Set, view *View) (report FileReport) {
	for diskID, source := range disks.ListWritable() {
		path := source.GetFragmentPath(e.StripeID)
		if slices.Contains(e.replacementDiskIDs, diskID) && disks.Locks.GetHolder(e.StripeID) == nil {
			if _, err := disks.Files.Stat(path + disk.ReplacementSuffix); !errors.Is(err, fs.ErrNotExist) {
				report.Orphans = append(report.Orphans, fmt.Sprintf("%q is an unfinished replacement", path+disk.ReplacementSuffix))
			}
		}
		if !slices.Contains(e.DiskIDs, diskID) {
			continue
		}
		header, err := ReadHeaderPrefix(disks.Files, path)
		if err == nil && header.StripeID == e.StripeID && !slices.Contains(report.GroupIndexes, header.GroupIndex) {
			report.GroupIndexes = append(report.GroupIndexes, header.GroupIndex)
		}
		switch {
		case errors.Is(err, fs.ErrNotExist) || view.IsReferenced(diskID):
		case view.mustKeep(disks, header):
			report.PreservedPaths = append(report.PreservedPaths, path)
		default:
			report.Orphans = append(report.Orphans, fmt.Sprintf("%q is neither reserved nor referenced", path))
		}
	}
	return report
}
