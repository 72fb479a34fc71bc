package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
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
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/network/transport"
)

const (
	checkReportInterval = 500 * time.Millisecond
	maxProblemCount     = 100
	// maxConcurrentCheckCount stripes at a time hide the seeks and the calls to the core.
	maxConcurrentCheckCount = 4
)

// checkResult accumulates the counts of one check.
type checkResult struct {
	mutex        sync.Mutex
	counts       pb.CheckStoreProgress
	problemCount int
}

// addProblem increments counter, which is a field of r.counts.
func (r *checkResult) addProblem(counter *uint64, stripeID uint64, format string, arguments ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	*counter++
	if r.problemCount++; r.problemCount <= maxProblemCount {
		r.counts.Problems = append(r.counts.Problems, strings.ToValidUTF8(fmt.Sprintf("stripe %d: ", stripeID)+fmt.Sprintf(format, arguments...), "\uFFFD"))
	}
}

// addCount increases counter, which is a field of r.counts.
func (r *checkResult) addCount(counter *uint64, fragmentCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	*counter += uint64(fragmentCount)
}

func (r *checkResult) takeReport() *pb.CheckStoreProgress {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	report := proto.CloneOf(&r.counts)
	r.counts.Problems = nil
	return report
}

// CheckStore implements pb.StoreMaintenanceServer. It queues what it finds for correction.
func (s *server) CheckStore(_ *pb.CheckStoreRequest, stream grpc.ServerStreamingServer[pb.CheckStoreProgress]) error {
	if _, err := transport.RequirePeer(stream.Context(), principal.RoleAdmin); err != nil {
		return err
	}
	result := &checkResult{}
	stopReports := timing.RepeatInBackground(checkReportInterval, func() {
		_ = stream.Send(result.takeReport()) // a broken stream ends the check
	})
	err := s.checkDisks(stream.Context(), result)
	stopReports()
	if err != nil {
		return err
	}
	return stream.Send(result.takeReport())
}

func (s *server) checkDisks(ctx context.Context, result *checkResult) (err error) {
	checking, ctx := errgroup.WithContext(ctx)
	checking.SetLimit(maxConcurrentCheckCount)
	for entry, listError := range s.listInventory(ctx, 0) {
		if err = cmp.Or(listError, context.Cause(ctx)); err != nil {
			break
		}
		checking.Go(func() error {
			if entry.hasUnreferencedFiles() || entry.location == nil || errors.Join(s.verifyGroup(ctx, *entry.location)...) != nil {
				return s.checkSuspectStripe(ctx, entry, result)
			}
			result.addCount(&result.counts.CheckedCount, len(entry.location.group.GetFragments()))
			return nil
		})
	}
	return cmp.Or(checking.Wait(), err)
}

// checkSuspectStripe counts the problems of a stripe against a view that is newer than its entry.
func (s *server) checkSuspectStripe(ctx context.Context, entry *inventoryEntry, result *checkResult) error {
	view, err := s.getView(ctx, entry.stripeID, 0)
	if err != nil {
		return err
	}
	defer s.corrections.addStripe(entry.stripeID)
	s.checkFileNames(entry, view, result)
	if view.getCommitted() == nil {
		return nil
	}
	location, err := view.getLocation(view.current)
	if err != nil {
		return err
	}
	for fragmentIndex, failure := range s.verifyGroup(ctx, location) {
		counter := &result.counts.CorruptCount
		if errors.Is(failure, fs.ErrNotExist) || errcode.Get(failure) == errcode.Unavailable {
			counter = &result.counts.MissingCount
		}
		if ctx.Err() != nil || isResourceError(failure) {
			return cmp.Or(context.Cause(ctx), failure)
		}
		if result.addCount(&result.counts.CheckedCount, 1); failure != nil {
			result.addProblem(counter, entry.stripeID, "fragment %d on disk %d: %v", fragmentIndex, location.group.GetFragments()[fragmentIndex].GetDiskId(), failure)
		}
	}
	return nil
}

// checkFileNames counts the entry's files that still exist although view does not reference them.
func (s *server) checkFileNames(entry *inventoryEntry, view *stripeView, result *checkResult) {
	disks := s.disks.listWritable()
	var groupIndexes []int
	for diskID, source := range disks {
		path := source.getFragmentPath(entry.stripeID)
		if slices.Contains(entry.replacementDiskIDs, diskID) && s.locks.getHolder(entry.stripeID) == nil {
			if _, err := s.disks.files.Stat(path + replacementSuffix); err == nil {
				result.addProblem(&result.counts.OrphanCount, entry.stripeID, "%q is an unfinished replacement", path+replacementSuffix)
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
		case view.isPreserved(header):
			result.addCount(&result.counts.PreservedCount, 1)
		default:
			result.addProblem(&result.counts.OrphanCount, entry.stripeID, "%q is neither reserved nor referenced", path)
		}
	}
	if len(groupIndexes) > 1 {
		result.addProblem(&result.counts.ViolationCount, entry.stripeID, "the store has fragments of groups %v", groupIndexes)
	}
}
