package local

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/pack"
	"github.com/fedstore/fedstore/internal/network/transport"
)

// Every replica applies the group's entries one after another, so a small command waits for all that precede it. The
// weight of a command estimates that time, in units of one file of a stripe's commit: about 10 µs.
const (
	// admissionWindow bounds the weight that one caller has proposed at this core and that is not yet applied. One
	// full stripe is applied while the next is replicated.
	admissionWindow = 2 * pack.MaxItemCount
	// A command below minBulkWeight is admitted at once, also during its caller's bulk work.
	minBulkWeight = 256
	// bytesPerWeight is about the encoded size of an item, an entry or a file.
	bytesPerWeight = 64
	// These are for one copy. They keep four batches of releases in the window, or two of deletions. Those are twice
	// the real cost, since nobody waits for most deletions.
	updateWeight, deletionWeight = 2, 8
	// MaxDeletedCopyCount copies make one batch of deletions, which takes about 30 ms to apply.
	MaxDeletedCopyCount = admissionWindow / 2 / deletionWeight
	// replicaLagTimeout lets 8,000 deletions a second pass while a replica is catching up.
	replicaLagTimeout = 500 * time.Millisecond
)

// admissionWindows maps a caller's name to its *semaphore.Weighted. The core's own loops share the empty name.
type admissionWindows struct{ windows sync.Map }

func getWeight(command *pb.DurabilityCommand) int {
	update := command.GetUpdateCopies()
	switch copyCount := len(update.GetFiles()) + int(update.GetRange().GetCopyCount()); {
	case update.GetAction() == pb.CopyAction_COPY_ACTION_DELETE:
		return copyCount * deletionWeight
	case update != nil:
		return copyCount * updateWeight
	case command.GetSwitchStripes() != nil:
		return pack.MaxItemCount
	default:
		return proto.Size(command) / bytesPerWeight
	}
}

// admitCommand waits until the window of the caller in ctx has room for command. Commands enter it in order of arrival.
func (w *admissionWindows) admitCommand(ctx context.Context, command *pb.DurabilityCommand) (release func(), _ error) {
	weight := int64(min(getWeight(command), admissionWindow))
	if weight < minBulkWeight {
		return func() {}, nil
	}
	name := ""
	if caller, err := transport.AuthenticatePeer(ctx); err == nil {
		name = caller.String()
	}
	stored, _ := w.windows.LoadOrStore(name, semaphore.NewWeighted(admissionWindow))
	window := stored.(*semaphore.Weighted)
	if err := window.Acquire(ctx, weight); err != nil {
		return nil, errcode.New(errcode.Unavailable, "wait for the caller's earlier changes of durable copies: %w", err)
	}
	return func() { window.Release(weight) }, nil
}
