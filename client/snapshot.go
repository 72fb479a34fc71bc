package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"iter"
	"math"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/commandorder"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/watchdog"
)

// OutsideSnapshots is the SnapshotID of the copies that protects of projects, and of federation version 1,
// have saved. Each path has the one that was saved last, by At if that is set. They record no deletion.
const OutsideSnapshots uint64 = math.MaxUint64

// toSnapshotID converts the SnapshotID of an option.
func toSnapshotID(id uint64) *uint64 {
	switch id {
	case 0:
		return nil
	case OutsideSnapshots:
		return new(uint64)
	}
	return &id
}

// Snapshot is the tree of a collection as one protect left it.
type Snapshot struct {
	ID   uint64
	Time time.Time
	// Path is what the protect scanned. The other paths carried over from the previous snapshot.
	Path string
	// The counts cover the whole tree, without its directories.
	// MissingCount entries could not be saved.
	FileCount, TotalBytes, MissingCount uint64
	// UnstableCount of the files kept changing while they were saved. See Entry.Unstable.
	UnstableCount uint64
	// LostCount of the files have a copy that is damaged beyond repair.
	LostCount uint64
	// RetainUntil, if set, is the time before which it is not pruned.
	RetainUntil time.Time
	// DeleteAfter is set once it has been pruned. Until then it can still be read.
	DeleteAfter time.Time
	// PruneEffect is set by PruneSnapshots, unless the core is of release 6960906.
	PruneEffect *PruneEffect
}

// PruneEffect describes the files that only pruned snapshots have. Each counts for the last snapshot of the prune that
// has it.
type PruneEffect struct {
	// LastCopyCount counts the files whose original is gone, and whose path loses its last copy.
	LastCopyCount uint64
	// PinnedFileCounts has, by project, the file versions that stay while it or one of its tags pins them.
	PinnedFileCounts map[string]uint64
}

func (c *Client) readSnapshots(
	ctx context.Context, collection string,
	call func(context.Context, pb.SnapshotsClient) (grpc.ServerStreamingClient[pb.SnapshotPage], error),
) (snapshots []Snapshot, _ error) {
	if err := names.ValidateName(collection); err != nil {
		return nil, err
	}
	open := func(ctx context.Context) (grpc.ServerStreamingClient[pb.SnapshotPage], error) {
		snapshots = nil
		return call(ctx, pb.NewSnapshotsClient(c.profile.Core))
	}
	effectsByID := map[uint64]*PruneEffect{}
	err := watchdog.ReadStream(ctx, c.options.Timeout, open, func(page *pb.SnapshotPage) error {
		for _, effect := range page.GetPruneEffects() {
			effectsByID[effect.GetSnapshotId()] = &PruneEffect{effect.GetLastCopyCount(), effect.GetPinnedFileCounts()}
		}
		for _, snapshot := range page.GetSnapshots() {
			counts := snapshot.GetCounts()
			snapshots = append(snapshots, Snapshot{
				ID: snapshot.GetId(), Time: fromNanos(snapshot.GetTimeNs()), Path: string(snapshot.GetPath()),
				FileCount: uint64(counts.GetFileCount()), TotalBytes: uint64(counts.GetTotalBytes()),
				MissingCount: uint64(counts.GetMissingCount()) - countUnstableFiles(counts), PruneEffect: effectsByID[snapshot.GetId()],
				UnstableCount: countUnstableFiles(counts), LostCount: page.GetLostFileCounts()[snapshot.GetId()],
				RetainUntil: fromNanos(snapshot.GetRetainUntilNs()), DeleteAfter: fromNanos(snapshot.GetDeleteAfterNs()),
			})
		}
		return c.positions.recordPositions([]*pb.Position{page.GetPosition()})
	})
	return snapshots, err
}

// ListSnapshots returns the snapshots of a collection of the user by ascending ID, with the pruned ones
// that can still be read.
func (c *Client) ListSnapshots(ctx context.Context, collection string) ([]Snapshot, error) {
	return c.readSnapshots(ctx, collection, func(ctx context.Context, core pb.SnapshotsClient) (pb.Snapshots_ListSnapshotsClient, error) {
		return core.ListSnapshots(ctx, &pb.ListSnapshotsRequest{Collection: collection})
	})
}

// PruneOptions select the snapshots that PruneSnapshots keeps. Each selects among the complete snapshots,
// and from federation version 3 on also among all.
type PruneOptions struct {
	KeepLastCount uint32
	// These keep the last snapshot of each of the latest days and months, in UTC, that have one.
	KeepDailyCount, KeepMonthlyCount uint32
	// DryRun only returns what would be pruned.
	DryRun bool
}

// PruneSnapshots releases and returns the snapshots that options do not keep. The last snapshot and the
// retained ones are always kept. The others can be read for the federation's retention period.
func (c *Client) PruneSnapshots(ctx context.Context, collection string, options PruneOptions) ([]Snapshot, error) {
	rules := &pb.PruneRules{
		KeepLastCount: options.KeepLastCount, KeepDailyCount: options.KeepDailyCount, KeepMonthlyCount: options.KeepMonthlyCount,
	}
	request := &pb.PruneSnapshotsRequest{Collection: collection, Rules: rules, DryRun: options.DryRun, RequestId: []byte(rand.Text())}
	return c.readSnapshots(ctx, collection, func(ctx context.Context, core pb.SnapshotsClient) (pb.Snapshots_PruneSnapshotsClient, error) {
		return core.PruneSnapshots(ctx, request)
	})
}

// UndoPrunes keeps, and returns, the pruned snapshots of a collection that have not been deleted yet.
func (c *Client) UndoPrunes(ctx context.Context, collection string) ([]Snapshot, error) {
	snapshots, err := c.readSnapshots(commandorder.BeginCommand(ctx), collection,
		func(ctx context.Context, core pb.SnapshotsClient) (pb.Snapshots_UndoPrunesClient, error) {
			return core.UndoPrunes(ctx, &pb.UndoPrunesRequest{Collection: collection})
		})
	return snapshots, explainOldCore(err, "snapshot prune --undo")
}

// DiffSnapshots yields the differences between two snapshots of a collection, in byte order of path. A
// newID of 0 stands for the index. An error is the last value.
func (c *Client) DiffSnapshots(ctx context.Context, collection string, oldID, newID uint64) iter.Seq2[Difference, error] {
	listTree := func(id uint64) iter.Seq2[Entry, error] {
		return c.List(ctx, Target{Name: collection}, ListOptions{Recursive: true, Linearizable: true, SnapshotID: id})
	}
	return func(yield func(Difference, error) bool) {
		err := c.readChanges(ctx, collection, oldID, newID, yield)
		if errors.Is(err, errNoChanges) {
			compareListings(listTree(oldID), listTree(newID))(yield)
		} else if err != nil && !errors.Is(err, errStopped) {
			yield(Difference{}, err)
		}
	}
}

var errNoChanges = errors.New("the core lists the tree instead of its changes")

// readChanges has the core compare the trees.
func (c *Client) readChanges(ctx context.Context, collection string, oldID, newID uint64, yield func(Difference, error) bool) error {
	if err := c.checkReadTarget(ctx, Target{Name: collection}); err != nil || oldID == 0 {
		return cmp.Or(err, errNoChanges)
	}
	request := &pb.ListRequest{
		Name: collection, Recursive: true, Consistency: c.positions.getConsistency(),
		SnapshotId: toSnapshotID(newID), BaselineSnapshotId: toSnapshotID(oldID),
	}
	request.Consistency.Linearizable = true
	open := func(ctx context.Context) (pb.Catalog_ListClient, error) {
		return c.catalog.List(ctx, proto.CloneOf(request))
	}
	changes := map[pb.Change]Change{
		pb.Change_CHANGE_ADDED: ChangeAdded, pb.Change_CHANGE_REMOVED: ChangeRemoved, pb.Change_CHANGE_CHANGED: ChangeChanged,
	}
	return watchdog.ReadStream(ctx, c.options.Timeout, open, func(page *pb.ListPage) error {
		if !page.HasChanges && len(request.StartAfter) == 0 {
			return errNoChanges
		} else if !page.HasChanges {
			return errcode.New(errcode.Other, "the comparison was resumed at a core of an earlier release; repeat it")
		}
		for _, entry := range page.Entries {
			if !yield(Difference{string(entry.Path), changes[entry.Change]}, nil) {
				return errStopped
			}
		}
		request.StartAfter = page.ResumeAfter
		return nil
	})
}

func countUnstableFiles(counts *pb.TreeCounts) (total uint64) {
	for _, count := range counts.GetUnstableCounts() {
		total += uint64(count)
	}
	return total
}
