package store

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/network/transport"
)

// maxStoredStripeCount keeps a pb.StoredStripes below 80 KiB.
const maxStoredStripeCount = 4096

// maxStoredStripesInterval is well below the time for which a restore waits for each message.
const maxStoredStripesInterval = 10 * time.Second

// stripeWitness implements pb.StripeWitnessServer.
type stripeWitness struct {
	pb.UnimplementedStripeWitnessServer
	server *server
}

func (w stripeWitness) ListStoredStripes(_ *pb.Empty, stream pb.StripeWitness_ListStoredStripesServer) error {
	ctx := stream.Context()
	if _, err := transport.RequirePeer(ctx, principal.RoleCore); err != nil {
		return err
	}
	var listError error
	diskIDs, message := slices.Sorted(maps.Keys(w.server.disks.listWritable())), &pb.StoredStripes{}
	lastSendTime := time.Now()
	hasManifestCopy := w.server.findManifestCopies(ctx)
	for entry := range w.server.listFiles(ctx, 0, func(err error) { listError = err }) {
		if !w.server.hasOnlyUnfinishedFiles(ctx, entry) {
			message.StripeIds = append(message.StripeIds, entry.stripeID)
			if hasManifestCopy[entry.stripeID] {
				message.ManifestStripeIds = append(message.ManifestStripeIds, entry.stripeID)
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
	working := w.server.disks.listWritable()
	message.DiskIds = slices.DeleteFunc(diskIDs, func(diskID uint64) bool { return working[diskID] == nil })
	return stream.Send(message)
}

// hasOnlyUnfinishedFiles reports whether the stripe is known to have no complete fragment. It reads headers only during
// a write, or until the first reconciliation has dealt with the files of the previous process.
func (s *server) hasOnlyUnfinishedFiles(ctx context.Context, entry *inventoryEntry) bool {
	mayBeComplete := func(diskID uint64) bool {
		source, err := s.disks.getReadable(diskID)
		if err != nil {
			return true
		}
		isComplete, err := callDisk(ctx, s.disks, diskID, func() (bool, error) {
			header, err := readHeaderPrefix(s.disks.files, source.getFragmentPath(entry.stripeID))
			return err == nil && header.IsComplete(), err
		})
		return isComplete || err != nil && !errors.Is(err, fs.ErrNotExist)
	}
	mayBeUnfinished := s.locks.getHolder(entry.stripeID) != nil || s.reconciliations.getLastEnd().IsZero()
	return mayBeUnfinished && !slices.ContainsFunc(entry.diskIDs, mayBeComplete)
}
