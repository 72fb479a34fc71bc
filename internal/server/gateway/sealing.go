package gateway

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/statedir"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/server/node"
)

// sealingInterval separates two checks that every disk has a share of the sealing key.
const sealingInterval = 5 * time.Second

// newSealingService splits the gateway's secrets among its disks, once no earlier release can need them.
func newSealingService(runtime *node.Runtime) node.Service {
	var warnings atomic.Pointer[[]*pb.Warning]
	warnings.Store(new([]*pb.Warning))
	runtime.AddWarnings(func() []*pb.Warning { return *warnings.Load() })
	return func(ctx context.Context) error {
		for range timing.Repeat(ctx, sealingInterval, timing.Immediately, timing.FixedDelay) {
			if runtime.Config.CanSealState(runtime.Trust.GetRegistry()) {
				current := listSealingWarnings(runtime.State.Seal(false))
				warnings.Store(&current)
			}
		}
		return nil
	}
}

func listSealingWarnings(shareCount int, err error) []*pb.Warning {
	const secrets = "the site's certificate authority and key share"
	switch {
	case err != nil && shareCount == 0:
		return []*pb.Warning{{Kind: "secrets_margin_low", IsCritical: true, Message: fmt.Sprintf(
			"%s may not survive the loss of another disk; replace the gateway's failed disks: %v", secrets, err)}}
	case err != nil:
		return []*pb.Warning{{Kind: "secrets_not_split", Message: fmt.Sprintf("cannot split %s: %v", secrets, err)}}
	case shareCount == 0:
		return []*pb.Warning{{Kind: "secrets_not_split", Message: fmt.Sprintf(
			"the gateway has fewer than %d working disks, so each holds whole copies of %s",
			statedir.MinSealedDiskCount, secrets)}}
	default:
		return nil
	}
}
