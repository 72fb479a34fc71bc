package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/server/store/correction"
	"github.com/fedstore/fedstore/internal/server/store/deletion"
	"github.com/fedstore/fedstore/internal/server/store/disk"
	"github.com/fedstore/fedstore/internal/server/store/fragment"
)

const (
	checkReportInterval = 500 * time.Millisecond
	maxProblemCount     = 100
	// minConcurrentCheckCount stripes at a time, or one for each disk, hide the seeks and the calls to the core.
	minConcurrentCheckCount = 4
	// checkBatchSize stripes are reported together, in about 100 KiB.
	checkBatchSize        = 128
	maxCheckedStripeCount = 1024
)

// checker implements pb.StoreMaintenanceServer.
type checker struct {
	pb.UnimplementedStoreMaintenanceServer
	disks     *disk.Set
	views     *fragment.ViewSource
	corrector *correction.Corrector
	deleter   *deletion.Deleter
}

// stripeCheck has the counts and problems of one stripe, and its group if the store has one.
type stripeCheck struct {
	pb.CheckStoreProgress
	stripeID uint64
}

// AddProblem increments counter, which is a field of c.
func (c *stripeCheck) addProblem(counter *uint64, format string, arguments ...any) {
	*counter++
	problem := fmt.Sprintf("stripe %d: %s", c.stripeID, fmt.Sprintf(format, arguments...))
	c.Problems = append(c.Problems, strings.ToValidUTF8(problem, "\uFFFD"))
}

// addGroup records the errors that VerifyGroup returned for location.
func (c *stripeCheck) addGroup(location fragment.Location, failures []error) {
	c.Groups = append(c.Groups, &pb.StoreGroup{
		Stripe: &pb.Stripe{Id: c.stripeID}, GroupIndex: uint32(location.GroupIndex), Group: location.Group,
	})
	c.CheckedCount += uint64(len(failures))
	for fragmentIndex, failure := range failures {
		counter := &c.CorruptCount
		if errors.Is(failure, fs.ErrNotExist) || errcode.Get(failure) == errcode.Unavailable {
			counter = &c.MissingCount
		}
		if failure != nil {
			diskID := location.Group.GetFragments()[fragmentIndex].GetDiskId()
			c.addProblem(counter, "fragment %d on disk %d: %v", fragmentIndex, diskID, failure)
		}
	}
}

// stripeChecker checks one stripe. It is called concurrently.
type stripeChecker func(context.Context, *fragment.InventoryEntry) (*stripeCheck, error)

// CheckStore implements pb.StoreMaintenanceServer. It queues what it finds for correction.
func (c *checker) CheckStore(
	request *pb.CheckStoreRequest, stream grpc.ServerStreamingServer[pb.CheckStoreProgress],
) error {
	if _, err := transport.RequirePeer(stream.Context(), principal.RoleAdmin); err != nil {
		return err
	}
	var deletionMutex sync.Mutex
	var skipError error
	reader := c.newCheckReader(request.GetOptions())
	entries := fragment.ListInventory(stream.Context(), c.disks, c.views, request.GetStartAfter(), func(err error) { skipError = err })
	err := c.streamChecks(stream, entries, func(ctx context.Context, entry *fragment.InventoryEntry) (*stripeCheck, error) {
		if entry.Location != nil && !entry.HasUnreferencedFiles() {
			if failures := reader.checkFragments(ctx, *entry.Location); errors.Join(failures...) == nil {
				result := &stripeCheck{stripeID: entry.StripeID}
				result.addGroup(*entry.Location, failures)
				return result, nil
			}
		}
		defer c.corrector.AddStripe(entry.StripeID)
		return c.checkSuspectStripe(ctx, reader, entry, &deletionMutex)
	})
	if err != nil {
		return err
	}
	return skipError
}

// CheckStripes implements pb.StoreMaintenanceServer.
func (c *checker) CheckStripes(
	request *pb.CheckStripesRequest, stream grpc.ServerStreamingServer[pb.CheckStoreProgress],
) error {
	if _, err := transport.RequirePeer(stream.Context(), principal.RoleAdmin, principal.RoleCore); err != nil {
		return err
	}
	if count := len(request.StripeIds); count > maxCheckedStripeCount {
		return errcode.New(errcode.Invalid, "stripe_ids has %d IDs; the maximum is %d", count, maxCheckedStripeCount)
	} else if count == 0 {
		return nil
	}
	// This empty page is linearizable, and every later view is at least as new.
	if _, err := c.views.ListGroups(stream.Context(), math.MaxUint64); err != nil {
		return err
	}
	entries := func(yield func(*fragment.InventoryEntry, error) bool) {
		for _, stripeID := range slices.Sorted(slices.Values(request.StripeIds)) {
			if !yield(&fragment.InventoryEntry{StripeID: stripeID}, nil) {
				return
			}
		}
	}
	reader := c.newCheckReader(request.GetOptions())
	return c.streamChecks(stream, entries, func(ctx context.Context, entry *fragment.InventoryEntry) (*stripeCheck, error) {
		view, err := c.views.GetView(ctx, entry.StripeID, 0)
		if err != nil {
			return nil, err
		}
		result := &stripeCheck{stripeID: entry.StripeID}
		if err := reader.checkGroup(ctx, view, result); err != nil || len(result.Problems) > 0 {
			c.corrector.AddStripe(entry.StripeID)
			return &stripeCheck{}, err
		}
		return &stripeCheck{CheckStoreProgress: pb.CheckStoreProgress{Groups: result.Groups}}, nil
	})
}

// streamChecks checks entries and sends the results in their order. A slow receiver pauses it.
func (c *checker) streamChecks(
	stream grpc.ServerStreamingServer[pb.CheckStoreProgress], entries iter.Seq2[*fragment.InventoryEntry, error],
	check stripeChecker,
) error {
	ctx, cancel := context.WithCancel(stream.Context())
	defer cancel()
	batches, done := make(chan []*stripeCheck), make(chan error, 1)
	go func() { done <- c.checkInBatches(ctx, entries, check, batches) }()
	ticker := time.NewTicker(checkReportInterval)
	defer ticker.Stop()
	totals, problemCount := &pb.CheckStoreProgress{}, 0
	for {
		var batch []*stripeCheck
		select {
		case err := <-done:
			return err
		case batch = <-batches:
		case <-ticker.C:
		}
		var problems []string
		var groups []*pb.StoreGroup
		for _, result := range batch {
			totals.CheckedCount += result.CheckedCount
			totals.MissingCount += result.MissingCount
			totals.CorruptCount += result.CorruptCount
			totals.OrphanCount += result.OrphanCount
			totals.PreservedCount += result.PreservedCount
			totals.ViolationCount += result.ViolationCount
			problems, groups = append(problems, result.Problems...), append(groups, result.Groups...)
		}
		report := proto.CloneOf(totals)
		report.Groups, report.Problems = groups, problems[:min(len(problems), maxProblemCount-problemCount)]
		problemCount += len(report.Problems)
		if err := stream.Send(report); err != nil {
			return err
		}
	}
}

func (c *checker) checkInBatches(
	ctx context.Context, entries iter.Seq2[*fragment.InventoryEntry, error], check stripeChecker, batches chan<- []*stripeCheck,
) error {
	nextEntry, stop := iter.Pull2(entries)
	defer stop()
	for {
		checking, batchContext := errgroup.WithContext(ctx)
		checking.SetLimit(max(minConcurrentCheckCount, len(c.disks.ListAll())))
		batch, count := make([]*stripeCheck, checkBatchSize), 0
		for ; count < checkBatchSize && batchContext.Err() == nil; count++ {
			entry, err, hasEntry := nextEntry()
			if err != nil {
				return cmp.Or(checking.Wait(), err)
			} else if !hasEntry {
				break
			}
			result := &batch[count]
			checking.Go(func() (err error) {
				*result, err = check(batchContext, entry)
				return err
			})
		}
		if err := cmp.Or(checking.Wait(), context.Cause(ctx)); err != nil || count == 0 {
			return err
		}
		select {
		case batches <- batch[:count]:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// checkSuspectStripe checks a stripe against a view that is newer than its entry. A problem counts only
// if the store's placements are the same after the check, because a repair or a deletion also causes one.
func (c *checker) checkSuspectStripe(
	ctx context.Context, reader *checkReader, entry *fragment.InventoryEntry, deletionMutex *sync.Mutex,
) (*stripeCheck, error) {
	view, err := c.views.GetView(ctx, entry.StripeID, 0)
	for err == nil {
		result := &stripeCheck{stripeID: entry.StripeID}
		c.checkFileNames(entry, view, result)
		if len(result.Problems) > 0 {
			c.deleter.FinishQueuedDeletions(ctx, deletionMutex)
			result = &stripeCheck{stripeID: entry.StripeID}
			c.checkFileNames(entry, view, result)
		}
		if err := reader.checkGroup(ctx, view, result); err != nil || len(result.Problems) == 0 {
			return result, err
		}
		previous := view
		view, err = c.views.GetView(ctx, entry.StripeID, 0)
		if err == nil && hasSameFragments(view.Current, previous.Current) &&
			hasSameFragments(view.Pending, previous.Pending) {
			return result, nil
		}
	}
	return nil, err
}

// hasSameFragments ignores the fields of a group that describe its health. Either group may be nil.
func hasSameFragments(a, b *pb.GroupPlacement) bool {
	return a.GetGroup().GetGeneration() == b.GetGroup().GetGeneration() &&
		slices.EqualFunc(a.GetGroup().GetFragments(), b.GetGroup().GetFragments(),
			func(a, b *pb.Fragment) bool { return proto.Equal(a, b) })
}

// checkGroup reads the store's committed group of view, if it has one.
func (r *checkReader) checkGroup(ctx context.Context, view *fragment.View, result *stripeCheck) error {
	if view.GetCommitted() == nil {
		return nil
	}
	location, err := view.GetLocation(view.Current)
	if err != nil {
		return err
	}
	failures := r.checkFragments(ctx, location)
	if index := slices.IndexFunc(failures, disk.IsInconclusive); index >= 0 {
		return failures[index]
	}
	result.addGroup(location, failures)
	return context.Cause(ctx)
}

// checkFileNames counts the entry's files that still exist although view does not reference them.
func (c *checker) checkFileNames(entry *fragment.InventoryEntry, view *fragment.View, result *stripeCheck) {
	report := entry.ClassifyFiles(c.disks, view)
	result.PreservedCount += uint64(len(report.PreservedPaths))
	for _, orphan := range report.Orphans {
		result.addProblem(&result.OrphanCount, "%s", orphan)
	}
	if len(report.GroupIndexes) > 1 {
		result.addProblem(&result.ViolationCount, "the store has fragments of groups %v", report.GroupIndexes)
	}
}
