package store

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/format/erasure"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/server/store/disk"
	"github.com/fedstore/fedstore/internal/server/store/fragment"
	"github.com/fedstore/fedstore/internal/server/store/reconcile"
)

// maxStoredStripeCount keeps a pb.StoredStripes below 80 KiB.
const maxStoredStripeCount = 4096

// maxStoredStripesInterval is well below the time for which a restore waits for each message.
const maxStoredStripesInterval = 10 * time.Second

// stripeWitness implements pb.StripeWitnessServer.
type stripeWitness struct {
	pb.UnimplementedStripeWitnessServer
	disks      *disk.Set
	views      *fragment.ViewSource
	reconciler *reconcile.Reconciler
}

func (w stripeWitness) ListStoredStripes(_ *pb.Empty, stream pb.StripeWitness_ListStoredStripesServer) error {
	ctx := stream.Context()
	if _, err := transport.RequirePeer(ctx, principal.RoleCore); err != nil {
		return err
	}
	var listError error
	diskIDs, message := slices.Sorted(maps.Keys(w.disks.ListWritable())), &pb.StoredStripes{}
	lastSendTime := time.Now()
	hasManifestCopy := w.disks.FindManifestCopies(ctx)
	for entry := range fragment.ListFiles(ctx, w.disks, 0, func(err error) { listError = err }) {
		if !w.hasOnlyUnfinishedFiles(ctx, entry) {
			message.StripeIds = append(message.StripeIds, entry.StripeID)
			if hasManifestCopy[entry.StripeID] {
				message.ManifestStripeIds = append(message.ManifestStripeIds, entry.StripeID)
			}
		}
		if len(message.StripeIds) == maxStoredStripeCount || time.Since(lastSendTime) > maxStoredStripesInterval {
			if err := stream.Send(message); err != nil {
				return err
			}
			message, lastSendTime = &pb.StoredStripes{}, time.Now()
		}
	}
	if err := cmp.Or(listError, ctx.Err()); err != nil {
		return err
	}
	working := w.disks.ListWritable()
	message.DiskIds = slices.DeleteFunc(diskIDs, func(diskID uint64) bool { return working[diskID] == nil })
	return stream.Send(message)
}

// hasOnlyUnfinishedFiles reports whether the stripe is known to have no complete fragment. It reads headers only during
// a write, or until the first reconciliation has dealt with the files of the previous process.
func (w stripeWitness) hasOnlyUnfinishedFiles(ctx context.Context, entry *fragment.InventoryEntry) bool {
	mayBeComplete := func(diskID uint64) bool {
		source, err := w.disks.GetReadable(diskID)
		if err != nil {
			return true
		}
		isComplete, err := disk.Call(ctx, w.disks, diskID, func() (bool, error) {
			header, err := fragment.ReadHeaderPrefix(w.disks.Files, source.GetFragmentPath(entry.StripeID))
			return err == nil && header.IsComplete(), err
		})
		return isComplete || err != nil && !errors.Is(err, fs.ErrNotExist)
	}
	mayBeUnfinished := w.disks.Locks.GetHolder(entry.StripeID) != nil || w.reconciler.GetLastEnd().IsZero()
	return mayBeUnfinished && !slices.ContainsFunc(entry.DiskIDs, mayBeComplete)
}

func (w stripeWitness) CheckKeptGroup(ctx context.Context, request *pb.CheckKeptGroupRequest) (*pb.Empty, error) {
	if _, err := transport.RequirePeer(ctx, principal.RoleStore); err != nil {
		return nil, err
	}
	view, err := w.views.GetView(ctx, request.StripeId, 0)
	if err != nil {
		return nil, err
	}
	return disk.AbandonIfHung(ctx, w.disks, func(context.Context) (*pb.Empty, error) {
		return &pb.Empty{}, fragment.RefuseKeptGroup(w.disks, view, int(request.GroupIndex))
	})
}

func (w stripeWitness) CheckPlacedFragment(ctx context.Context, request *pb.CheckPlacedFragmentRequest) (*pb.Empty, error) {
	if _, err := transport.RequirePeer(ctx, principal.RoleStore); err != nil {
		return nil, err
	}
	view, err := w.views.GetView(ctx, request.StripeId, 0)
	if err != nil {
		return nil, err
	}
	committed := view.GetCommitted()
	if !raftgroup.IsSameHistory(view.LogIndex, request.LogIndex) || committed.GetGroupIndex() != request.GroupIndex ||
		int(request.FragmentIndex) >= len(committed.GetGroup().GetFragments()) {
		return nil, errcode.New(errcode.Conflict, "the fragment is not placed at this store at log index %d", view.LogIndex)
	}
	return disk.AbandonIfHung(ctx, w.disks, func(ctx context.Context) (*pb.Empty, error) {
		header := &erasure.Header{GroupIndex: int(request.GroupIndex), FragmentIndex: int(request.FragmentIndex)}
		_, err := view.VerifyFragment(ctx, w.disks, header, committed.Group.Fragments[request.FragmentIndex].DiskId)
		return &pb.Empty{}, err
	})
}

func (w stripeWitness) SaveManifestCopy(ctx context.Context, manifest *pb.ManifestCopy) (*pb.Empty, error) {
	if _, err := transport.RequirePeer(ctx, principal.RoleCore); err != nil {
		return nil, err
	}
	return &pb.Empty{}, w.disks.SaveManifestCopy(ctx, manifest, w.disks.ListWritable())
}

func (w stripeWitness) GetManifestCopy(
	ctx context.Context, request *pb.GetManifestCopyRequest,
) (*pb.ManifestCopy, error) {
	if _, err := transport.RequirePeer(ctx, principal.RoleCore); err != nil {
		return nil, err
	}
	disks := w.disks
	for diskID, source := range disks.ListWritable() {
		manifest, _ := disk.Call(ctx, disks, diskID, func() (*pb.ManifestCopy, error) {
			return disk.ReadManifestCopy(disks.Files, source.GetManifestPath(request.StripeId))
		})
		if manifest != nil {
			return manifest, nil
		}
	}
	return nil, errcode.New(errcode.NotFound, "no disk has an intact manifest of stripe %d", request.StripeId)
}
