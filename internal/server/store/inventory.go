package store

import (
	"context"
	"errors"
	"io/fs"
	"iter"
	"maps"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// inventoryEntry pairs the manifest of one stripe with its files. The two were read at different
// times, so a mismatch is only a reason to look at the stripe again.
type inventoryEntry struct {
	stripeID uint64
	// location is nil if no manifest places a group at the store.
	location *groupLocation
	// diskIDs are the working disks that have a fragment, and replacementDiskIDs a replacement.
	diskIDs, replacementDiskIDs []uint64
}

// hasUnreferencedFiles reports whether the entry has a file that its manifest does not name.
func (e *inventoryEntry) hasUnreferencedFiles() bool {
	return len(e.replacementDiskIDs) > 0 ||
		slices.ContainsFunc(e.diskIDs, func(diskID uint64) bool { return e.location == nil || !hasDisk(e.location.group, diskID) })
}

// listInventory yields, in the order of their IDs after startAfter, the stripes that have a file or a
// committed group at the store. It holds one page of manifests and one directory's names at a time.
func (s *server) listInventory(ctx context.Context, startAfter uint64) iter.Seq2[*inventoryEntry, error] {
	return func(yield func(*inventoryEntry, error) bool) {
		nextFiles, stop := iter.Pull2(s.listFiles(startAfter))
		defer stop()
		files, err, _ := nextFiles()
		for {
			var page []*pb.StoreGroup
			if err == nil {
				page, err = s.listGroups(ctx, startAfter)
			}
			isLastPage := len(page) == 0
			for err == nil && (len(page) > 0 || isLastPage && files != nil) {
				entry := files
				if len(page) > 0 && (files == nil || page[0].GetStripe().GetId() < files.stripeID) {
					entry = &inventoryEntry{stripeID: page[0].GetStripe().GetId()}
				}
				if len(page) > 0 && page[0].GetStripe().GetId() == entry.stripeID {
					var location groupLocation
					if location, err = newGroupLocation(page[0].GetStripe(), int(page[0].GetGroupIndex()), page[0].GetGroup()); err != nil {
						break
					}
					entry.location, startAfter, page = &location, entry.stripeID, page[1:]
				}
				if !yield(entry, nil) {
					return
				}
				if entry == files {
					files, err, _ = nextFiles()
				}
			}
			if err != nil {
				yield(nil, err)
			}
			if err != nil || isLastPage {
				return
			}
		}
	}
}

func (s *server) listGroups(ctx context.Context, startAfter uint64) ([]*pb.StoreGroup, error) {
	ctx, cancel := context.WithTimeout(ctx, coreTimeout)
	defer cancel()
	response, err := s.repair.ListStoreGroups(ctx, &pb.ListStoreGroupsRequest{StartAfter: startAfter})
	if err == nil {
		s.raiseMinLogIndex(response.GetLogIndex())
	}
	return response.GetGroups(), err
}

// listFiles yields entries without locations. It ignores names that the store would not have written.
func (s *server) listFiles(startAfter uint64) iter.Seq2[*inventoryEntry, error] {
	return func(yield func(*inventoryEntry, error) bool) {
		disks := s.disks.listWritable()
		var directoryNumbers []uint64
		for _, source := range disks {
			names, err := s.listNames(source, filepath.Join(source.path, fragmentDirectoryName))
			if err != nil {
				yield(nil, err)
				return
			}
			for _, name := range names {
				if number, err := strconv.ParseUint(name, 16, 64-directoryIDBitCount); err == nil && number >= startAfter>>directoryIDBitCount {
					directoryNumbers = append(directoryNumbers, number)
				}
			}
		}
		slices.Sort(directoryNumbers)
		for _, number := range slices.Compact(directoryNumbers) {
			entries, err := s.listDirectory(disks, number)
			if err != nil {
				yield(nil, err)
				return
			}
			for _, stripeID := range slices.Sorted(maps.Keys(entries)) {
				if stripeID > startAfter && !yield(entries[stripeID], nil) {
					return
				}
			}
		}
	}
}

// listDirectory returns the files in one stripe directory of all disks, by stripe ID.
func (s *server) listDirectory(disks map[uint64]*disk, number uint64) (map[uint64]*inventoryEntry, error) {
	entries := map[uint64]*inventoryEntry{}
	for diskID, source := range disks {
		names, err := s.listNames(source, filepath.Dir(source.getFragmentPath(number<<directoryIDBitCount)))
		if err != nil {
			return nil, err
		}
		for _, name := range names {
			name, isReplacement := strings.CutSuffix(name, replacementSuffix)
			stripeID, err := strconv.ParseUint(name, 10, 64)
			if err != nil || stripeID>>directoryIDBitCount != number {
				continue
			}
			if entries[stripeID] == nil {
				entries[stripeID] = &inventoryEntry{stripeID: stripeID}
			}
			if entry := entries[stripeID]; isReplacement {
				entry.replacementDiskIDs = append(entry.replacementDiskIDs, diskID)
			} else {
				entry.diskIDs = append(entry.diskIDs, diskID)
			}
		}
	}
	return entries, nil
}

// listNames treats a directory that is absent, or on a disk that has just failed, as empty.
func (s *server) listNames(source *disk, directory string) ([]string, error) {
	names, err := s.disks.files.ListNames(directory)
	if err == nil || errors.Is(err, fs.ErrNotExist) || s.disks.checkDisk(source) != nil && !isResourceError(err) {
		return names, nil
	}
	return nil, err
}

// verifyGroup reads the fragments of location concurrently, and returns each one's error.
func (s *server) verifyGroup(ctx context.Context, location groupLocation) []error {
	failures := make([]error, len(location.group.GetFragments()))
	var verifying sync.WaitGroup
	for fragmentIndex, fragment := range location.group.GetFragments() {
		verifying.Go(func() {
			source, err := s.disks.getReadable(fragment.GetDiskId())
			var reader *fragmentReader
			if err == nil {
				reader, err = openFragment(s.disks.files, source, location, fragmentIndex)
			}
			if err == nil {
				err = reader.verifyCells(ctx)
				_ = reader.file.Close()
			}
			failures[fragmentIndex] = err
		})
	}
	verifying.Wait()
	return failures
}

func isMediaError(err error) bool { return errors.Is(err, syscall.EIO) }

// isDamage reports whether err shows that a fragment on an attached disk needs to be written again.
func isDamage(err error) bool {
	return errcode.Get(err) != errcode.Unavailable && (errcode.Get(err) == errcode.Corrupt || errors.Is(err, fs.ErrNotExist) || isMediaError(err))
}
