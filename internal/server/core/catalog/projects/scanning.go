package projects

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/once"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/server/core/catalog/linktargets"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
	"github.com/fedstore/fedstore/internal/state/access/membership"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
	"github.com/fedstore/fedstore/internal/state/index"
)

const (
	// maxScanPathBytes bounds the paths of a request to an agent.
	maxScanPathBytes = 2 << 20
	// maxScanBatchCount bounds the memory of a plannedScan, at about a million paths of 60 bytes. A scan of more
	// covers the whole collection.
	maxScanBatchCount = 32
	// maxConcurrentScanCount bounds the agents that one change calls at a time.
	maxConcurrentScanCount = 16
)

// scanPlan holds the paths whose entries must be current before a change reads them.
type scanPlan struct {
	options *pb.MirroringOptions
	// scans is by collection ID.
	scans map[uint64]*plannedScan
}

type plannedScan struct {
	collection *pb.Collection
	// batches has the paths of each request. lastBatchBytes is the encoded size of the last.
	batches        [][][]byte
	lastBatchBytes int
	// isWhole is set if batches has only the root.
	isWhole bool
}

func newScanPlan(message *pb.ProjectRequest) *scanPlan {
	return &scanPlan{options: message.Mirroring, scans: map[uint64]*plannedScan{}}
}

func (p *scanPlan) addPath(collection *pb.Collection, path []byte) {
	if p.scans[collection.Id] == nil {
		p.scans[collection.Id] = &plannedScan{collection: collection}
	}
	const fieldBytes = 4
	scan := p.scans[collection.Id]
	if scan.isWhole {
		return
	}
	pathBytes := len(path) + fieldBytes
	if len(scan.batches) == 0 || scan.lastBatchBytes+pathBytes > maxScanPathBytes {
		scan.batches, scan.lastBatchBytes = append(scan.batches, nil), 0
	}
	lastIndex := len(scan.batches) - 1
	scan.batches[lastIndex] = append(scan.batches[lastIndex], path)
	scan.lastBatchBytes += pathBytes
	if len(scan.batches) > maxScanBatchCount {
		scan.batches, scan.isWhole = [][][]byte{{nil}}, true
	}
}

// runScans makes the local replica hold the planned paths as their file systems had them after the request arrived.
// Where no agent scans, it only confirms the shard.
func runScans(ctx context.Context, r *view.Request, plan *scanPlan) error {
	var mutex sync.Mutex
	var positions []*pb.Position
	var otherGroups, withdrawnGroups []raftgroup.ID
	tasks, tasksCtx := errgroup.WithContext(ctx)
	tasks.SetLimit(maxConcurrentScanCount)
	for _, id := range slices.Sorted(maps.Keys(plan.scans)) {
		scan := plan.scans[id]
		if !needsScan(r, scan.collection, plan.options) {
			otherGroups = append(otherGroups, raftgroup.GetIndexID(scan.collection.Shard))
			continue
		}
		tasks.Go(func() error {
			position, err := scanPaths(tasksCtx, r, scan, plan.options)
			isWithdrawn := errcode.IsRefusal(err) && hasStoppedIndexing(tasksCtx, r.Core, id)
			mutex.Lock()
			defer mutex.Unlock()
			switch {
			case isWithdrawn:
				withdrawnGroups = append(withdrawnGroups, raftgroup.GetIndexID(scan.collection.Shard))
			case err != nil:
				return err
			default:
				positions = append(positions, position)
			}
			return nil
		})
	}
	// Archived files may have no original, so only the durability group has them.
	tasks.Go(func() error { return r.ConfirmGroups(tasksCtx, append(otherGroups, raftgroup.Durability)...) })
	if err := tasks.Wait(); err != nil {
		return err
	}
	for _, position := range positions {
		if err := r.WaitApplied(ctx, position.Group, position.Index); err != nil {
			return err
		}
	}
	return r.ConfirmGroups(ctx, withdrawnGroups...)
}

// hasStoppedIndexing reports whether an unpublish or a transfer of the collection has committed by now.
func hasStoppedIndexing(ctx context.Context, core *view.Core, collectionID uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, view.MaxConsensusWait)
	defer cancel()
	if core.Replica.WaitLinearizable(ctx, raftgroup.Access) != nil {
		return false
	}
	collection, err := sharing.GetCollection(core.Replica.GetReader(raftgroup.Access), collectionID)
	return err == nil && !isIndexedByAgent(core, collection)
}

// isIndexedByAgent is false for an unpublished or transferred collection, whose entries no longer change.
func isIndexedByAgent(core *view.Core, collection *pb.Collection) bool {
	publisher, err := membership.GetPublisher(core.Replica.GetReader(raftgroup.Access), collection.AgentSite,
		collection.AgentName)
	return !collection.Unpublished && (err != nil || publisher.Owner == collection.Owner)
}

// scanPaths returns the position of the collection's shard that holds the result.
func scanPaths(
	ctx context.Context, r *view.Request, scan *plannedScan, options *pb.MirroringOptions,
) (*pb.Position, error) {
	position := &pb.Position{Group: raftgroup.GetIndexID(scan.collection.Shard)}
	waitForRead := once.NewValue(func() error {
		ctx, cancel := context.WithTimeout(ctx, view.MaxConsensusWait)
		defer cancel()
		return r.Replica.WaitLinearizable(ctx, raftgroup.Access, position.Group)
	})
	go func() { _ = waitForRead() }()
	for _, paths := range scan.batches {
		message := &pb.ScanRequest{
			CollectionId: scan.collection.Id, Paths: paths, CallerRoot: options.GetCallerRoots()[scan.collection.Id],
			FollowsLinks: options.GetLinkPolicy() == pb.LinkPolicy_LINK_POLICY_PIN_CONTENT, ChecksEpoch: true,
		}
		result, err := scanBatch(ctx, r, scan.collection, message)
		if err == nil && result.EpochProof != nil && (waitForRead() != nil || !isEpochProved(ctx, r, scan.collection.Id, result)) {
			// The refusal of a batch tells the agent and the user what has changed.
			message.ChecksEpoch = false
			result, err = scanBatch(ctx, r, scan.collection, message)
		}
		if err != nil {
			return nil, err
		}
		position.Index = max(position.Index, result.Position.Index)
	}
	return position, nil
}

func scanBatch(ctx context.Context, r *view.Request, collection *pb.Collection, message *pb.ScanRequest) (*pb.ScanProgress, error) {
	results, err := callAgent(ctx, r, collection, pb.ScanningClient.ScanPaths, message, "scan it (--no-scan pins the index as it is)")
	if err != nil {
		return nil, err
	}
	if len(results) != 1 || results[0].Position == nil {
		return nil, errcode.New(errcode.Other, "the agent sent %d results, expected one position", len(results))
	}
	return results[0], nil
}

// isEpochProved makes the checks of an empty batch without its commit. The local replica must have what preceded the
// request, in the access group and in the collection's shard.
func isEpochProved(ctx context.Context, r *view.Request, collectionID uint64, result *pb.ScanProgress) bool {
	access, proof := r.Replica.GetReader(raftgroup.Access), result.EpochProof
	agent := principal.FromSubject(proof.Agent)
	if membership.VerifyEpoch(access, agent, proof.InstanceEpoch) != nil {
		return false
	}
	publisher, publisherErr := view.GetPublisher(access, agent)
	collection, err := sharing.GetCollection(access, collectionID)
	if err != nil || publisherErr != nil || collection.PublisherId != publisher.Id || collection.Owner != publisher.Owner ||
		collection.Unpublished || collection.Incarnation != proof.Incarnation || collection.MoveCount != proof.MoveCount {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, view.MaxConsensusWait)
	defer cancel()
	shard := raftgroup.GetIndexID(collection.Shard)
	if r.Replica.WaitApplied(ctx, shard, result.Position.Index) != nil {
		return false
	}
	isMatch, err := index.MatchesEpochProof(r.Replica.GetReader(shard), publisher.Id, collectionID, proof)
	return isMatch && err == nil
}

// callAgent is CallScanning for a change of a project. task completes the explanation of a failure.
func callAgent(
	ctx context.Context, r *view.Request, collection *pb.Collection, call linktargets.ScanningCall, message *pb.ScanRequest, task string,
) ([]*pb.ScanProgress, error) {
	reason := fmt.Sprintf("nothing was changed, because agent %s@%s of collection %q did not %s",
		collection.AgentName, collection.AgentSite, collection.Name, task)
	return linktargets.CallScanning(ctx, r, collection, call, message, reason)
}
