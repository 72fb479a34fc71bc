package archives

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/watchdog"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
)

const (
	// maxCheckAttemptCount bounds the checks of a page whose stripes repair or compaction keeps moving.
	maxCheckAttemptCount = 3
	// maxStripeCountPerCall is the most that a store accepts.
	maxStripeCountPerCall = 1024
	// storeIdleTimeout is twenty progress messages of a store.
	storeIdleTimeout = 10 * time.Second
)

const notRedundantMessage = "its copy is not fully redundant now; run archive again once repair has ended"

// fragmentCheck is the state of one call of CheckArchive.
type fragmentCheck struct {
	*pagePipeline
	// storeLock has an element while one page has the stores check its stripes, which the next pages may share.
	storeLock chan struct{}
	// intactIDs has the stripes of which every fragment has been read and had the hash of its manifest.
	intactIDs sync.Map
}

func (c *fragmentCheck) isIntact(stripeID uint64) bool {
	_, isIntact := c.intactIDs.Load(stripeID)
	return isIntact
}

// CheckArchive implements pb.ArchivesServer.
func (s *Service) CheckArchive(request *pb.ArchiveRequest, stream progressStream) error {
	collection, err := s.requireCollection(stream.Context(), request.Collection, request.Path)
	if err != nil {
		return err
	}
	c := &fragmentCheck{pagePipeline: s.newPagePipeline(collection, request, stream), storeLock: make(chan struct{}, 1)}
	return c.runPages(func(r *pageReader, start []byte, progress *pb.ArchiveProgress) (pageFinisher, error) {
		files, err := r.listSelectedFiles(start, progress)
		return func(ctx context.Context) error {
			return c.checkFiles(ctx, slices.DeleteFunc(files, isParent), progress)
		}, err
	})
}

// checkFiles passes a file only if the stripes that hold it after the check are those that were checked.
func (c *fragmentCheck) checkFiles(ctx context.Context, files []*pb.FileVersion, progress *pb.ArchiveProgress) error {
	problems := map[uint64]string{}
	for attemptCount := 0; len(files) > 0; attemptCount++ {
		var unchecked map[uint64]*pb.Stripe
		var uncheckedIDs []uint64
		var err error
		if files, uncheckedIDs, unchecked, err = c.listUncheckedStripes(ctx, files, progress); err != nil {
			return err
		}
		if attemptCount == maxCheckAttemptCount {
			for i, file := range files {
				addFailure(progress, file.Path, errcode.Unavailable, "%s; run archive again once repair has ended",
					cmp.Or(problems[uncheckedIDs[i]], "its copy keeps moving"))
			}
			break
		}
		if err := c.checkStripes(ctx, unchecked, problems); err != nil {
			return err
		}
	}
	return nil
}

// listUncheckedStripes adds those of files to progress that have passed or failed. It returns the others, one unchecked
// stripe of each, and the manifests of all their unchecked stripes.
func (c *fragmentCheck) listUncheckedStripes(
	ctx context.Context, files []*pb.FileVersion, progress *pb.ArchiveProgress,
) (remaining []*pb.FileVersion, uncheckedIDs []uint64, unchecked map[uint64]*pb.Stripe, _ error) {
	state, err := c.replica.OpenCurrentSnapshot(ctx)
	if err != nil {
		return nil, nil, nil, err
	}
	defer state.Close()
	judge, err := contentstate.NewReuseJudge(state, state.Table, c.collection.Id)
	if err != nil {
		return nil, nil, nil, err
	}
	unchecked = map[uint64]*pb.Stripe{}
	for _, file := range files {
		stripeIDs, isUsable, err := listRedundantStripes(state, judge, file, progress)
		stripeIDs = slices.DeleteFunc(stripeIDs, c.isIntact)
		for _, id := range stripeIDs {
			if unchecked[id] == nil && err == nil {
				if unchecked[id], err = stripestate.GetStripe(state, id); err == nil {
					state.Table.Annotate(unchecked[id])
				}
			}
		}
		switch {
		case err != nil:
			return nil, nil, nil, err
		case len(stripeIDs) > 0:
			remaining, uncheckedIDs = append(remaining, file), append(uncheckedIDs, stripeIDs[0])
		case isUsable:
			countFile(progress, file)
		}
	}
	return remaining, uncheckedIDs, unchecked, nil
}

// listRedundantStripes returns the stripes of the copy of file. Unless that is archived and fully redundant, it adds
// file to the failures of progress instead.
func listRedundantStripes(
	reader kv.Reader, judge *contentstate.ReuseJudge, file *pb.FileVersion, progress *pb.ArchiveProgress,
) (stripeIDs []uint64, isUsable bool, _ error) {
	durableCopy, err := contentstate.GetCopy(reader, file.CollectionId, file.Path, file.Hash)
	if err != nil {
		return nil, false, err
	}
	if !durableCopy.GetIsArchived() {
		addFailure(progress, file.Path, errcode.Conflict, "its copy was released during the archive")
		return nil, false, nil
	}
	stripeIDs, err = contentstate.ListCopyStripeIDs(reader, durableCopy)
	if isRedundant, err := judge.AreFullyRedundant(stripeIDs, err); !isRedundant {
		addFailure(progress, file.Path, errcode.Unavailable, notRedundantMessage)
		return nil, false, err
	}
	return stripeIDs, true, nil
}

// checkStripes adds each of stripes, which are by ID, to c.intactIDs or to problems.
func (c *fragmentCheck) checkStripes(ctx context.Context, stripes map[uint64]*pb.Stripe, problems map[uint64]string) error {
	select {
	case c.storeLock <- struct{}{}:
		defer func() { <-c.storeLock }()
	case <-ctx.Done():
		return ctx.Err()
	}
	maps.DeleteFunc(stripes, func(id uint64, _ *pb.Stripe) bool { return c.isIntact(id) })
	idsByStore := map[transport.Target][]uint64{}
	for _, id := range slices.Sorted(maps.Keys(stripes)) {
		delete(problems, id)
		for _, group := range stripes[id].Groups {
			target := transport.GetStoreTarget(group)
			idsByStore[target] = append(idsByStore[target], id)
		}
	}
	var calls sync.WaitGroup
	var problemMutex sync.Mutex
	for target, stripeIDs := range idsByStore {
		calls.Go(func() {
			isIntact, err := c.checkStore(ctx, target, stripeIDs, stripes)
			problemMutex.Lock()
			defer problemMutex.Unlock()
			for _, id := range stripeIDs {
				if !isIntact[id] && err != nil {
					problems[id] = fmt.Sprintf("%s could not check stripe %d: %v", target, id, err)
				} else if !isIntact[id] {
					problems[id] = fmt.Sprintf("%s has a damaged or missing fragment of stripe %d", target, id)
				}
			}
		})
	}
	calls.Wait()
	for id := range stripes {
		if problems[id] == "" {
			c.intactIDs.Store(id, nil)
		}
	}
	return ctx.Err()
}

// checkStore returns those of stripeIDs whose group at target is intact, and is the group that stripes has.
func (c *fragmentCheck) checkStore(
	ctx context.Context, target transport.Target, stripeIDs []uint64, stripes map[uint64]*pb.Stripe,
) (isIntact map[uint64]bool, _ error) {
	isIntact = map[uint64]bool{}
	connection, err := c.dialer.GetConnection(target, "")
	if err != nil {
		return isIntact, err
	}
	for batch := range slices.Chunk(stripeIDs, maxStripeCountPerCall) {
		open := func(ctx context.Context) (pb.StoreMaintenance_CheckStripesClient, error) {
			return pb.NewStoreMaintenanceClient(connection).CheckStripes(ctx, &pb.CheckStripesRequest{StripeIds: batch})
		}
		// A broken stream is not repeated here, since each attempt would count as progress.
		var failure error
		err := watchdog.ReadStream(ctx, storeIdleTimeout, func(ctx context.Context) (pb.StoreMaintenance_CheckStripesClient, error) {
			if failure != nil {
				return nil, failure
			}
			failure = errcode.New(errcode.Other, "the connection has failed")
			return open(ctx)
		}, func(report *pb.CheckStoreProgress) error {
			for _, checked := range report.Groups {
				groups := stripes[checked.GetStripe().GetId()].GetGroups()
				if i := int(checked.GroupIndex); i < len(groups) && transport.GetStoreTarget(groups[i]) == target {
					isIntact[checked.Stripe.Id] = groups[i].Generation == checked.GetGroup().GetGeneration() &&
						slices.EqualFunc(groups[i].Fragments, checked.Group.Fragments, func(a, b *pb.Fragment) bool { return proto.Equal(a, b) })
				}
			}
			return c.sendProgress(&pb.ArchiveProgress{})
		})
		if err != nil {
			return isIntact, err
		}
	}
	return isIntact, nil
}
