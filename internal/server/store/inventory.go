package store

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
// It ends with an error if the cores fail. It passes to skip, and continues after, the error of a directory
// that it cannot list or of a manifest that it cannot interpret.
func (s *server) listInventory(
	ctx context.Context, startAfter uint64, skip func(error),
) iter.Seq2[*inventoryEntry, error] {
	return func(yield func(*inventoryEntry, error) bool) {
		nextFiles, stop := iter.Pull(s.listFiles(ctx, startAfter, skip))
		defer stop()
		files, _ := nextFiles()
		for isLastPage := false; !isLastPage; {
			page, err := s.listGroups(ctx, startAfter)
			if err != nil {
				yield(nil, err)
				return
			}
			for isLastPage = len(page) == 0; len(page) > 0 || isLastPage && files != nil; {
				entry := files
				if len(page) > 0 && (files == nil || page[0].GetStripe().GetId() < files.stripeID) {
					entry = &inventoryEntry{stripeID: page[0].GetStripe().GetId()}
				}
				if len(page) > 0 && page[0].GetStripe().GetId() == entry.stripeID {
					listed := page[0]
					location, err := newGroupLocation(listed.GetStripe(), int(listed.GetGroupIndex()), listed.GetGroup())
					if err == nil {
						entry.location = &location
					} else {
						skip(err)
					}
					startAfter, page = entry.stripeID, page[1:]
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
func (s *server) listFiles(ctx context.Context, startAfter uint64, skip func(error)) iter.Seq[*inventoryEntry] {
	return func(yield func(*inventoryEntry) bool) {
		disks := s.disks.listWritable()
		var directoryNumbers []uint64
		for diskID, source := range disks {
			root := filepath.Join(source.path, fragmentDirectoryName)
			for _, name := range s.listNames(ctx, diskID, source, root, skip) {
				if strings.HasSuffix(name, damagedSuffix) {
					s.disks.problems.addProblem("directory_damaged", fmt.Sprintf(
						"%q could not be listed and was replaced; check the file system, and then delete it",
						filepath.Join(root, name)))
				}
				if number, err := strconv.ParseUint(name, 16, 64-directoryIDBitCount); err == nil && number >= startAfter>>directoryIDBitCount {
					directoryNumbers = append(directoryNumbers, number)
				}
			}
		}
		slices.Sort(directoryNumbers)
		for _, number := range slices.Compact(directoryNumbers) {
			entries := s.listDirectory(ctx, disks, number, skip)
			for _, stripeID := range slices.Sorted(maps.Keys(entries)) {
				if stripeID > startAfter && !yield(entries[stripeID]) {
					return
				}
			}
		}
	}
}

// listDirectory returns the files in one stripe directory of all disks, by stripe ID.
func (s *server) listDirectory(
	ctx context.Context, disks map[uint64]*disk, number uint64, skip func(error),
) map[uint64]*inventoryEntry {
	entries := map[uint64]*inventoryEntry{}
	for diskID, source := range disks {
		directory := filepath.Dir(source.getFragmentPath(number << directoryIDBitCount))
		for _, name := range s.listNames(ctx, diskID, source, directory, skip) {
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
	return entries
}

// listNames returns the names that can be listed. A directory that does not exist, or is on a disk that has
// failed, is no reason to call skip.
func (s *server) listNames(
	ctx context.Context, diskID uint64, source *disk, directory string, skip func(error),
) []string {
	names, err := callDisk(ctx, s.disks, diskID, func() ([]string, error) {
		names, err := s.disks.files.ListNames(directory)
		if isMediaError(err) && s.disks.replaceDamagedDirectory(source, directory) {
			return s.disks.files.ListNames(directory)
		}
		return names, err
	})
	if err != nil && !errors.Is(err, fs.ErrNotExist) && errcode.Get(err) != errcode.Unavailable && ctx.Err() == nil {
		skip(err)
	}
	return names
}

// verifyGroup reads the fragments of location concurrently, and returns each one's error.
func (s *server) verifyGroup(ctx context.Context, location groupLocation) []error {
	return collectFragmentErrors(location, func(fragmentIndex int) error {
		_, err := s.verifyFragment(ctx, location, fragmentIndex)
		return err
	})
}

// collectFragmentErrors calls check concurrently for each fragment of location.
func collectFragmentErrors(location groupLocation, check func(fragmentIndex int) error) []error {
	failures := make([]error, len(location.group.GetFragments()))
	var verifying sync.WaitGroup
	for fragmentIndex := range failures {
		verifying.Go(func() { failures[fragmentIndex] = check(fragmentIndex) })
	}
	verifying.Wait()
	return failures
}

// verifyFragment reads one fragment of location. The error is Unavailable if its disk has failed.
func (s *server) verifyFragment(ctx context.Context, location groupLocation, fragmentIndex int) (*verifiedFragment, error) {
	diskID := location.group.GetFragments()[fragmentIndex].GetDiskId()
	source, err := s.disks.getReadable(diskID)
	if err != nil {
		return nil, err
	}
	verified, err := callDisk(ctx, s.disks, diskID, func() (*verifiedFragment, error) {
		return verifyFragmentFile(ctx, s.disks.files, source, location, fragmentIndex)
	})
	s.disks.problems.addIfResourceError(err)
	return verified, err
}
