package scan

import (
	"cmp"
	"context"
	"hash/maphash"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fedstore/fedstore/internal/server/agent/dataset"
	"github.com/fedstore/fedstore/internal/server/agent/statcache"
)

// maxComparisonCount bounds the passes of one findDifferences while a program keeps creating and deleting files.
const maxComparisonCount = 4

var digestSeed = maphash.MakeSeed()

// sumEntries returns a value that adds up to the same digest in any order and division of a directory's entries.
func sumEntries(entries []dataset.Entry) (digest uint64) {
	for _, entry := range entries {
		digest += maphash.Comparable(digestSeed, entry)
	}
	return digest
}

// newListing returns the listing, without a digest, of a directory that has just shown stat. old is its record or nil.
// A change within the tick of the ctime keeps that ctime. Only the agent's clock, if it is the file system's, or
// an earlier scan shows that the tick has passed.
func (s *scanner) newListing(directory *dataset.Directory, stat dataset.Stat, old *statcache.Record) statcache.Listing {
	hasTickPassed := time.Since(time.Unix(0, stat.CtimeNanos)) > getTick(stat) &&
		(old != nil && old.CtimeNanos == stat.CtimeNanos || directory.IsLocal())
	return statcache.Listing{
		CtimeNanos: stat.CtimeNanos, Inode: stat.Inode,
		IsTrusted: hasTickPassed && s.getCtimeSupport(directory, stat) == dataset.CtimeReliable,
	}
}

// comparison compares the directories that a scan has listed with the records after that scan.
type comparison struct {
	*scanner
	records          *statcache.Snapshot
	includesVanished bool
	// includesNew selects the entries that were created during the scan, besides those that have moved.
	includesNew bool
	differences pathSet
	ages        *inodeAges
	// movedPaths are the differences that existed under another name when the command's scan began.
	movedPaths pathSet
	// changedDirectories have had other entries in the current pass than in their previous listing.
	changedDirectories *pathSet
}

// findDifferences follows the commit of the scan. It finds the paths that have appeared, been replaced or, with
// includesVanished, vanished since their directories were listed.
//
// An entry can move to a directory that a pass has compared from one that it has not. So a pass that finds changed directories
// but no difference is repeated, first for those alone, which leaves an entry that moves between them little time.
func (c *comparison) findDifferences(ctx context.Context) error {
	s := c.scanner
	c.records = s.Cache.OpenSnapshot()
	defer c.records.Close()
	var selected *pathSet
	for passIndex := 0; ; passIndex++ {
		c.changedDirectories = &pathSet{}
		err := s.runPass(ctx, func(ctx context.Context) error {
			return s.Cache.VisitListings(func(path string, listing statcache.Listing) error {
				if selected == nil || selected.hasPath(path) {
					s.workers.Go(func() error { return c.compareDirectory(ctx, path, listing) })
				}
				return ctx.Err()
			})
		})
		if err != nil || len(c.differences.paths) > 0 || passIndex+1 == maxComparisonCount ||
			selected == nil && len(c.changedDirectories.paths) == 0 {
			return err
		}
		s.incompleteDirectories = pathSet{}
		if selected == nil {
			selected = c.changedDirectories
		} else {
			selected = nil
		}
	}
}

// addDifference leaves out a path that the scan has reported, which differs from its record anyway.
func (c *comparison) addDifference(path string, hasVanished bool) {
	if (c.includesVanished || !hasVanished) && !c.skippedPaths.hasPath(path) {
		c.differences.addPath(path)
	}
}

func (c *comparison) addAppearedEntry(directory *dataset.Directory, path string, entry dataset.Entry) {
	if c.ages.isOlder(directory, entry, c.startTime) {
		c.movedPaths.addPath(path)
	} else if !c.includesNew {
		return
	}
	c.addDifference(path, false)
}

// compareDirectory returns only errors of the cache. The scan of an unreadable directory reports it.
func (c *comparison) compareDirectory(ctx context.Context, path string, previous statcache.Listing) error {
	c.WorkCount.Add(1)
	directory, stat, readErr := c.openDirectory(path)
	if readErr != nil {
		record, err := c.records.GetRecord(path)
		if record != nil {
			c.addDifference(path, dataset.IsAbsent(readErr))
		}
		return err
	}
	defer directory.Close()
	if !c.incompleteDirectories.hasOverflowed && !c.incompleteDirectories.hasPath(path) &&
		stat.CtimeNanos == previous.CtimeNanos && stat.Inode == previous.Inode &&
		(previous.IsTrusted || hasDigest(directory, previous.Digest)) {
		return nil
	}
	listing := c.newListing(directory, stat, nil)
	var recordedCount atomic.Int64
	var chunks sync.WaitGroup
	var err error
	readErr = directory.ListEntries(func(entries []dataset.Entry) bool {
		listing.Digest += sumEntries(entries)
		chunks.Add(1)
		err = c.runTask(func() error {
			defer chunks.Done()
			return c.compareEntries(directory, path, entries, &recordedCount)
		})
		return err == nil && ctx.Err() == nil
	})
	chunks.Wait()
	switch {
	case err != nil || ctx.Err() != nil:
		return cmp.Or(err, ctx.Err())
	case readErr != nil:
		c.addDifference(path, dataset.IsAbsent(readErr))
		return nil
	case c.includesVanished:
		err = c.findVanishedPaths(directory, path, recordedCount.Load())
	}
	if listing.CtimeNanos != previous.CtimeNanos || listing.Digest != previous.Digest {
		c.changedDirectories.addPath(path)
	}
	return cmp.Or(err, c.storeListing(path, listing))
}

func (s *scanner) storeListing(path string, listing statcache.Listing) error {
	return s.Tasks.runEffect(func() error { return s.Cache.StoreListing(path, listing) })
}

func hasDigest(directory *dataset.Directory, expectedDigest uint64) bool {
	var digest uint64
	err := directory.ListEntries(func(entries []dataset.Entry) bool {
		digest += sumEntries(entries)
		return true
	})
	return err == nil && digest == expectedDigest
}

// compareEntries adds to recordedCount the number of entries that have a record.
func (c *comparison) compareEntries(
	directory *dataset.Directory, directoryPath string, entries []dataset.Entry, recordedCount *atomic.Int64,
) error {
	c.WorkCount.Add(1)
	for _, entry := range entries {
		path := dataset.JoinPath(directoryPath, entry.Name)
		if entry.Type == dataset.TypeSpecial || c.Filter.IsExcluded(path, entry.Type.IsDirectory()) {
			continue
		}
		record, err := c.records.GetRecord(path)
		if err != nil {
			return err
		}
		if record == nil {
			c.addAppearedEntry(directory, path, entry)
			continue
		}
		recordedCount.Add(1)
		// The entry of a mount point, and any on FUSE or an overlay, may have another number than its stat.
		if entry.Inode != record.Inode || entry.Type.IsDirectory() != record.Type.IsDirectory() {
			stat, err := directory.GetStat(entry.Name)
			if err != nil {
				c.addDifference(path, dataset.IsAbsent(err))
			} else if stat.Inode != record.Inode || stat.Type.IsDirectory() != record.Type.IsDirectory() {
				c.addAppearedEntry(directory, path, entry)
			}
		}
	}
	return nil
}

// findVanishedPaths looks up the records in a directory, unless its listing has shown as many.
func (c *comparison) findVanishedPaths(directory *dataset.Directory, directoryPath string, listedCount int64) error {
	var recordCount int64
	err := c.records.VisitChildNames(directoryPath, func(string) { recordCount++ })
	if err != nil || recordCount == listedCount {
		return err
	}
	return c.records.VisitChildNames(directoryPath, func(name string) {
		c.WorkCount.Add(1)
		if _, err := directory.GetStat(name); dataset.IsAbsent(err) {
			c.addDifference(dataset.JoinPath(directoryPath, name), true)
		}
	})
}
