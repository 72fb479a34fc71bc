package client

import (
	"context"
	"errors"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/watchdog"
)

// Totals counts the files and symbolic links of a subtree.
type Totals struct {
	FileCount, TotalBytes            uint64
	DurableFileCount, DurableBytes   uint64
	ArchivedFileCount, ArchivedBytes uint64
	// LostFileCount counts the files whose copies are lost.
	LostFileCount uint64
	// Digest changes with the paths and contents of the files. It is nil if the release of the core lacks it.
	Digest *uint64
	// The other fields need TotalsOptions.StoredBytes, and are set for the owner of a collection, unless it selects a snapshot.
	// HistoryBytes is the size of all other versions that have a copy.
	HistoryBytes uint64
	// StoredBytes is the disk space of the fragments, from federation version 4 on. A subtree has a share of the
	// collection's, in proportion to its DurableBytes and HistoryBytes.
	StoredBytes *uint64
}

// TotalsOptions configure GetTotals.
type TotalsOptions struct {
	// At and SnapshotID select a snapshot, as for Fetch.
	At         time.Time
	SnapshotID uint64
	// StoredBytes sets Totals.HistoryBytes and Totals.StoredBytes, which for a subtree counts the whole collection too.
	StoredBytes bool
}

// GetTotals counts target at the nearest replica. The second result is an upper bound of how far that replica lags.
func (c *Client) GetTotals(ctx context.Context, target Target, options TotalsOptions) (Totals, time.Duration, error) {
	if err := c.checkReadTarget(ctx, target); err != nil {
		return Totals{}, 0, err
	}
	request := &pb.TotalsRequest{
		Name: target.getTaggedName(), Paths: [][]byte{[]byte(target.Path)}, Consistency: c.positions.getConsistency(),
		AtNs: toNanos(options.At), SnapshotId: toSnapshotID(options.SnapshotID), IncludesStoredBytes: options.StoredBytes,
	}
	request.Consistency.Linearizable = request.AtNs != 0 || request.SnapshotId != nil
	results, staleness, err := c.readTotals(ctx, request)
	if err == nil && results[0].FileCount+results[0].HistoryBytes == 0 && target.Path != "" {
		// A listing tells an empty directory from an absent path, and confirms that on current state.
		listOptions := ListOptions{Recursive: true, Linearizable: true, At: options.At, SnapshotID: options.SnapshotID}
		for _, err = range c.List(ctx, target, listOptions) {
			break
		}
		if request.Consistency.Linearizable = true; err == nil {
			results, staleness, err = c.readTotals(ctx, request)
		}
	}
	if err != nil {
		return Totals{}, 0, explainOldCore(err, "directory totals")
	}
	return results[0], staleness, nil
}

// ErrOldCore is wrapped by the error of a call that the release of the core lacks.
var ErrOldCore = errors.New("its administrator must upgrade it")

// explainOldCore replaces the error of a call that the core's release lacks.
func explainOldCore(err error, feature string) error {
	if errcode.IsUnimplemented(err) {
		return errcode.New(errcode.Unavailable, "the release of the core has no %s: %w", feature, ErrOldCore)
	}
	return err
}

// readTotals returns one element for each path of request.
func (c *Client) readTotals(ctx context.Context, request *pb.TotalsRequest) (results []Totals, staleness time.Duration, _ error) {
	open := func(ctx context.Context) (pb.Catalog_GetTotalsClient, error) {
		results = nil
		return c.catalog.GetTotals(ctx, request)
	}
	err := watchdog.ReadStream(ctx, c.options.Timeout, open, func(page *pb.TotalsPage) error {
		for _, totals := range page.Totals {
			results = append(results, Totals{
				FileCount: totals.FileCount, TotalBytes: totals.TotalBytes, DurableFileCount: totals.DurableFileCount,
				DurableBytes: totals.DurableBytes, ArchivedFileCount: totals.ArchivedFileCount, ArchivedBytes: totals.ArchivedBytes,
				HistoryBytes: totals.HistoryBytes, StoredBytes: totals.StoredBytes, LostFileCount: totals.LostFileCount,
				Digest: totals.Digest,
			})
		}
		staleness = time.Duration(page.StalenessNs)
		return nil
	})
	if err == nil && len(results) != len(request.Paths) {
		err = errcode.New(errcode.Other, "the core sent %d totals, expected %d", len(results), len(request.Paths))
	}
	return results, staleness, err
}

// addDirectoryTotals sets Entry.Totals in the directories of entries, which is one page of the listing that request
// describes. It sets none if the core is of release 6960906.
func (c *Client) addDirectoryTotals(ctx context.Context, request *pb.TotalsRequest, entries []Entry) error {
	var directories []*Entry
	for i := range entries {
		if entry := &entries[i]; entry.HasEntries {
			directories, request.Paths = append(directories, entry), append(request.Paths, []byte(entry.Path))
		}
	}
	if len(directories) == 0 {
		return nil
	}
	results, _, err := c.readTotals(ctx, request)
	if errcode.IsUnimplemented(err) {
		return nil
	}
	for i := 0; i < len(directories) && err == nil; i++ {
		directories[i].SetTotals(results[i])
	}
	return err
}

// SetTotals gives a directory its totals, their size, and whether all its files are durable or archived.
func (e *Entry) SetTotals(totals Totals) {
	e.Totals, e.Size = &totals, totals.TotalBytes
	e.Durable = totals.FileCount > 0 && totals.DurableFileCount == totals.FileCount
	e.CopyLost = totals.LostFileCount > 0
	e.Archived = totals.FileCount > 0 && totals.ArchivedFileCount == totals.FileCount
}
