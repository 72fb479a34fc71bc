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
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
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

// stripeCheck has the counts and problems of one stripe, and its group if the store has one.
type stripeCheck struct {
	pb.CheckStoreProgress
	stripeID uint64
	// preservedPaths has the files of PreservedCount.
	preservedPaths []string
}

// addProblem increments counter, which is a field of c.
func (c *stripeCheck) addProblem(counter *uint64, format string, arguments ...any) {
	*counter++
	problem := fmt.Sprintf("stripe %d: %s", c.stripeID, fmt.Sprintf(format, arguments...))
	c.Problems = append(c.Problems, strings.ToValidUTF8(problem, "\uFFFD"))
}

// addGroup records the errors that verifyGroup returned for location.
func (c *stripeCheck) addGroup(location groupLocation, failures []error) {
	c.Groups = append(c.Groups, &pb.StoreGroup{
		Stripe: &pb.Stripe{Id: c.stripeID}, GroupIndex: uint32(location.groupIndex), Group: location.group,
	})
	c.CheckedCount += uint64(len(failures))
	for fragmentIndex, failure := range failures {
		counter := &c.CorruptCount
		if errors.Is(failure, fs.ErrNotExist) || errcode.Get(failure) == errcode.Unavailable {
			counter = &c.MissingCount
		}
		if failure != nil {
			diskID := location.group.GetFragments()[fragmentIndex].GetDiskId()
			c.addProblem(counter, "fragment %d on disk %d: %v", fragmentIndex, diskID, failure)
		}
	}
}

// stripeChecker checks one stripe. It is called concurrently.
type stripeChecker func(context.Context, *inventoryEntry) (*stripeCheck, error)

// CheckStore implements pb.StoreMaintenanceServer. It queues what it finds for correction.
func (s *server) CheckStore(
	request *pb.CheckStoreRequest, stream grpc.ServerStreamingServer[pb.CheckStoreProgress],
) error {
	if _, err := transport.RequirePeer(stream.Context(), principal.RoleAdmin); err != nil {
		return err
	}
	var deletionMutex sync.Mutex
	var skipError error
	reader := s.newCheckReader(request.GetOptions())
	entries := s.listInventory(stream.Context(), request.GetStartAfter(), func(err error) { skipError = err })
	err := s.streamChecks(stream, entries, func(ctx context.Context, entry *inventoryEntry) (*stripeCheck, error) {
		if entry.location != nil && !entry.hasUnreferencedFiles() {
			if failures := reader.checkFragments(ctx, *entry.location); errors.Join(failures...) == nil {
				result := &stripeCheck{stripeID: entry.stripeID}
				result.addGroup(*entry.location, failures)
				return result, nil
			}
		}
		defer s.corrections.addStripe(entry.stripeID)
		return s.checkSuspectStripe(ctx, reader, entry, &deletionMutex)
	})
	if err != nil {
		return err
	}
	return skipError
}

// CheckStripes implements pb.StoreMaintenanceServer.
func (s *server) CheckStripes(
	request *pb.CheckStripesRequest, stream grpc.ServerStreamingServer[pb.CheckStoreProgress],
) error {
	if _, err := transport.RequirePeer(stream.Context(), principal.RoleAdmin); err != nil {
		return err
	}
	if count := len(request.StripeIds); count > maxCheckedStripeCount {
		return errcode.New(errcode.Invalid, "stripe_ids has %d IDs; the maximum is %d", count, maxCheckedStripeCount)
	} else if count == 0 {
		return nil
	}
	// This empty page is linearizable, and every later view is at least as new.
	if _, err := s.listGroups(stream.Context(), math.MaxUint64); err != nil {
		return err
	}
	entries := func(yield func(*inventoryEntry, error) bool) {
		for _, stripeID := range slices.Sorted(slices.Values(request.StripeIds)) {
			if !yield(&inventoryEntry{stripeID: stripeID}, nil) {
				return
			}
		}
	}
	reader := s.newCheckReader(request.GetOptions())
	return s.streamChecks(stream, entries, func(ctx context.Context, entry *inventoryEntry) (*stripeCheck, error) {
		view, err := s.getView(ctx, entry.stripeID, 0)
		if err != nil {
			return nil, err
		}
		result := &stripeCheck{stripeID: entry.stripeID}
		if err := reader.checkGroup(ctx, view, result); err != nil || len(result.Problems) > 0 {
			return &stripeCheck{}, err
		}
		return &stripeCheck{CheckStoreProgress: pb.CheckStoreProgress{Groups: result.Groups}}, nil
	})
}

// streamChecks checks entries and sends the results in their order. A slow receiver pauses it.
func (s *server) streamChecks(
	stream grpc.ServerStreamingServer[pb.CheckStoreProgress], entries iter.Seq2[*inventoryEntry, error],
	check stripeChecker,
) error {
	ctx, cancel := context.WithCancel(stream.Context())
	defer cancel()
	batches, done := make(chan []*stripeCheck), make(chan error, 1)
	go func() { done <- s.checkInBatches(ctx, entries, check, batches) }()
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

func (s *server) checkInBatches(
	ctx context.Context, entries iter.Seq2[*inventoryEntry, error], check stripeChecker, batches chan<- []*stripeCheck,
) error {
	nextEntry, stop := iter.Pull2(entries)
	defer stop()
	for {
		checking, batchContext := errgroup.WithContext(ctx)
		checking.SetLimit(max(minConcurrentCheckCount, len(s.disks.listAll())))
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
func (s *server) checkSuspectStripe(
	ctx context.Context, reader *checkReader, entry *inventoryEntry, deletionMutex *sync.Mutex,
) (*stripeCheck, error) {
	view, err := s.getView(ctx, entry.stripeID, 0)
	for err == nil {
		result := &stripeCheck{stripeID: entry.stripeID}
		s.checkFileNames(entry, view, result)
		if len(result.Problems) > 0 {
			s.finishQueuedDeletions(ctx, deletionMutex)
			result = &stripeCheck{stripeID: entry.stripeID}
			s.checkFileNames(entry, view, result)
		}
		if err := reader.checkGroup(ctx, view, result); err != nil || len(result.Problems) == 0 {
			return result, err
		}
		previous := view
		view, err = s.getView(ctx, entry.stripeID, 0)
		if err == nil && hasSameFragments(view.current, previous.current) &&
			hasSameFragments(view.pending, previous.pending) {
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

// finishQueuedDeletions removes the fragments that the core has retired, so that they do not count as
// orphans. It ignores a failure: the fragments that remain are then reported.
func (s *server) finishQueuedDeletions(ctx context.Context, mutex *sync.Mutex) {
	mutex.Lock()
	defer mutex.Unlock()
	for round := newDeletionRound(nil); ; {
		if deletedCount, _ := s.runDeletionPass(ctx, round); deletedCount < stripestate.MaxDeletionBatchSize {
			return
		}
	}
}

// checkGroup reads the store's committed group of view, if it has one.
func (r *checkReader) checkGroup(ctx context.Context, view *stripeView, result *stripeCheck) error {
	if view.getCommitted() == nil {
		return nil
	}
	location, err := view.getLocation(view.current)
	if err != nil {
		return err
	}
	failures := r.checkFragments(ctx, location)
	if index := slices.IndexFunc(failures, isInconclusive); index >= 0 {
		return failures[index]
	}
	result.addGroup(location, failures)
	return context.Cause(ctx)
}

// checkFileNames counts the entry's files that still exist although view does not reference them.
func (s *server) checkFileNames(entry *inventoryEntry, view *stripeView, result *stripeCheck) {
	disks := s.disks.listWritable()
	var groupIndexes []int
	for diskID, source := range disks {
		path := source.getFragmentPath(entry.stripeID)
		if slices.Contains(entry.replacementDiskIDs, diskID) && s.locks.getHolder(entry.stripeID) == nil {
			if _, err := s.disks.files.Stat(path + replacementSuffix); !errors.Is(err, fs.ErrNotExist) {
				result.addProblem(&result.OrphanCount, "%q is an unfinished replacement", path+replacementSuffix)
			}
		}
		if !slices.Contains(entry.diskIDs, diskID) {
			continue
		}
		header, err := readHeaderPrefix(s.disks.files, path)
		if err == nil && header.StripeID == entry.stripeID && !slices.Contains(groupIndexes, header.GroupIndex) {
			groupIndexes = append(groupIndexes, header.GroupIndex)
		}
		switch {
		case errors.Is(err, fs.ErrNotExist) || view.isReferenced(diskID):
		case view.mustKeep(s.disks, header):
			result.PreservedCount++
			result.preservedPaths = append(result.preservedPaths, path)
		default:
			result.addProblem(&result.OrphanCount, "%q is neither reserved nor referenced", path)
		}
	}
	if len(groupIndexes) > 1 {
		result.addProblem(&result.ViolationCount, "the store has fragments of groups %v", groupIndexes)
	}
}
