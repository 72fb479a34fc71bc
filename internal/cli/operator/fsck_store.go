package operator

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/network/transport"
)

// fragmentRecord identifies one placement of a fragment, and its content.
type fragmentRecord struct {
	stripeID, generation, diskID uint64
	groupIndex, fragmentIndex    uint32
	hash                         string
}

func listFragmentRecords(stripeID uint64, groupIndex uint32, group *pb.Group) (records []fragmentRecord) {
	for fragmentIndex, fragment := range group.GetFragments() {
		records = append(records, fragmentRecord{
			stripeID: stripeID, generation: group.Generation, diskID: fragment.DiskId,
			groupIndex: groupIndex, fragmentIndex: uint32(fragmentIndex), hash: string(fragment.Hash),
		})
	}
	return records
}

func listCheckedFragments(group *pb.StoreGroup) []fragmentRecord {
	return listFragmentRecords(group.GetStripe().GetId(), group.GetGroupIndex(), group.GetGroup())
}

// diskCounts counts fragments by disk ID. ID 0 has those whose disk is unknown.
type diskCounts map[uint64]diskCount

type diskCount struct{ fragmentCount, exampleStripeID uint64 }

// addDifference counts the members of records that are not in others.
func (d diskCounts) addDifference(records, others []fragmentRecord) {
	for _, record := range records {
		if !slices.Contains(others, record) {
			d[record.diskID] = diskCount{d[record.diskID].fragmentCount + 1, record.stripeID}
		}
	}
}

// reportDisks prints one problem for each disk, and returns the sum of the counts.
func (d diskCounts) reportDisks(run *fsckRun, storeName, description string) (totalCount uint64) {
	for _, diskID := range slices.Sorted(maps.Keys(d)) {
		count := d[diskID]
		totalCount += count.fragmentCount
		problem := fmt.Sprintf("%d fragments %s", count.fragmentCount, description)
		if diskID != 0 {
			problem = fmt.Sprintf("disk %d: %s, such as that of stripe %d", diskID, problem, count.exampleStripeID)
		}
		run.printProblems(storeName, []string{problem})
	}
	return totalCount
}

// storeCheck is the state of fsck for one store.
type storeCheck struct {
	run  *fsckRun
	name string
	// target has the store's site, name and address.
	target *pb.Group

	// progress and err are the result of receiveCheck.
	progress *pb.CheckStoreProgress
	err      error
	// groups carries the listing of a running check. It is nil without one, and after its end.
	groups    chan *pb.StoreGroup
	nextGroup *pb.StoreGroup

	// finishedStripeID is the stripe up to which the comparison is final.
	finishedStripeID            uint64
	recheckError                error
	requiredCount, checkedCount uint64
	unverified, unexpected      diskCounts
}

func getStoreName(group *pb.Group) string { return group.Store + "@" + group.Site }

func newStoreCheck(run *fsckRun, target *pb.Group) *storeCheck {
	return &storeCheck{
		run: run, name: getStoreName(target), target: target, unverified: diskCounts{}, unexpected: diskCounts{},
		finishedStripeID: run.startAfter,
	}
}

type progressStream = grpc.ServerStreamingClient[pb.CheckStoreProgress]

// receiveProgress calls visit for each message of the stream that open starts at the store.
func (c *storeCheck) receiveProgress(ctx context.Context,
	open func(context.Context, pb.StoreMaintenanceClient) (progressStream, error), visit func(*pb.CheckStoreProgress),
) error {
	return receiveAll(ctx, c.run.Timeout, func(ctx context.Context) (progressStream, error) {
		if _, err := c.run.Trust.WaitForSite(ctx, c.target.Site); err != nil {
			return nil, err
		}
		connection, err := c.run.Dialer.GetConnection(transport.GetStoreTarget(c.target), "")
		if err != nil {
			return nil, err
		}
		return open(ctx, pb.NewStoreMaintenanceClient(connection))
	}, func(progress *pb.CheckStoreProgress) error {
		visit(progress)
		return nil
	})
}

// probeStore sets err if the store does not answer.
func (c *storeCheck) probeStore(ctx context.Context) {
	c.err = c.receiveProgress(ctx, func(ctx context.Context, client pb.StoreMaintenanceClient) (progressStream, error) {
		return client.CheckStripes(ctx, &pb.CheckStripesRequest{})
	}, func(*pb.CheckStoreProgress) {})
}

// receiveCheck has the store check its disks, and calls visit for each group that it lists.
func (c *storeCheck) receiveCheck(ctx context.Context, visit func(*pb.StoreGroup)) {
	c.progress = nil
	c.err = c.receiveProgress(ctx, func(ctx context.Context, client pb.StoreMaintenanceClient) (progressStream, error) {
		request := &pb.CheckStoreRequest{StartAfter: c.run.startAfter, Options: c.run.toCheckOptions()}
		return client.CheckStore(ctx, request)
	}, func(progress *pb.CheckStoreProgress) {
		c.progress = progress
		c.run.printProblems(c.name, progress.Problems)
		for _, group := range progress.Groups {
			visit(group)
		}
	})
}

// startCheck runs receiveCheck until takeGroup has returned the whole listing.
func (c *storeCheck) startCheck(ctx context.Context) {
	groups := make(chan *pb.StoreGroup)
	c.groups = groups
	go func() {
		defer close(groups)
		c.receiveCheck(ctx, func(group *pb.StoreGroup) { groups <- group })
	}()
}

// takeGroup returns the next group of the listing, or nil if it has ended or is beyond maxStripeID.
func (c *storeCheck) takeGroup(maxStripeID uint64) (group *pb.StoreGroup) {
	if c.nextGroup == nil && c.groups != nil {
		if c.nextGroup = <-c.groups; c.nextGroup == nil {
			c.groups = nil
		}
	}
	if c.nextGroup.GetStripe().GetId() <= maxStripeID {
		group, c.nextGroup = c.nextGroup, nil
	}
	return group
}

// hasFailed reports whether the listing has ended with an error, or a recheck has.
func (c *storeCheck) hasFailed() bool {
	return c.groups == nil && c.err != nil || c.recheckError != nil
}

// recheckStripes returns, by stripe ID, the fragments that the store now finds placed there and intact.
func (c *storeCheck) recheckStripes(ctx context.Context, stripeIDs []uint64) map[uint64][]fragmentRecord {
	verified := map[uint64][]fragmentRecord{}
	if !c.hasFailed() {
		c.recheckError = c.receiveProgress(ctx,
			func(ctx context.Context, client pb.StoreMaintenanceClient) (progressStream, error) {
				request := &pb.CheckStripesRequest{StripeIds: stripeIDs, Options: c.run.toCheckOptions()}
				return client.CheckStripes(ctx, request)
			}, func(progress *pb.CheckStoreProgress) {
				for _, group := range progress.Groups {
					verified[group.GetStripe().GetId()] = listCheckedFragments(group)
				}
			})
	}
	return verified
}

// addStripe records the final comparison of one stripe.
func (c *storeCheck) addStripe(required, checked []fragmentRecord) {
	c.requiredCount += uint64(len(required))
	c.checkedCount += uint64(len(checked))
	if !c.hasFailed() {
		c.unverified.addDifference(required, checked)
		c.unexpected.addDifference(checked, required)
	}
}
