// Package keyholder holds a site's shares of the federation keys, inside the site's first gateway.
//
// It gives a reader a partial decryption only of a capsule that was made for the presented label,
// and only after a core has authorized that reader for that label, in a check begun after the
// request arrived. It confirms a new share only once that is on disk, and erases a share only once
// its attempt is abandoned, or the holders of a later epoch of its key have just proved their shares.
package keyholder

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/network/coreclient"
	"github.com/fedstore/fedstore/internal/server/node"
	"github.com/fedstore/fedstore/internal/state/access/keyepoch"
)

// retryDelay separates two attempts to watch the key state or to act on it.
const retryDelay = 500 * time.Millisecond

// New loads the site's shares, registers the KeyHolder service, and returns the loop that takes
// part in key generation and resharing.
func New(runtime *node.Runtime) (node.Service, error) {
	shares, err := loadShares(runtime.State, runtime.Logger)
	if err != nil {
		return nil, err
	}
	addresses := &addressTracker{runtime: runtime, aliasFound: make(chan struct{}, 1)}
	server := &service{
		shares: shares, addresses: addresses, trust: runtime.Trust, catalog: pb.NewCatalogClient(runtime.Core),
	}
	pb.RegisterKeyHolderServer(runtime.Server, server)
	runtime.AddCollector(func(_ context.Context, samples node.Samples) error {
		keys := keyepoch.ListKeys(shares.keyState.Load())
		isMissing := func(key *pb.KeyEpoch) bool { return shares.getStoredShare(key) == nil }
		samples.AddFlag("key_share_held", "1 if the gateway has a share of the current epoch of every key.",
			len(keys) > 0 && !slices.ContainsFunc(keys, isMissing))
		return nil
	})
	holder := &participant{
		site: runtime.Principal.Site, shares: shares, keys: pb.NewKeysClient(runtime.Core), logger: runtime.Logger,
		isAbandoned: runtime.Trust.IsAbandoned,
	}
	return func(ctx context.Context) error {
		states := make(chan *pb.KeyState, 1)
		go server.watchKeyState(ctx, runtime, states)
		stateChanged := make(chan struct{}, 1)
		var erasure sync.WaitGroup
		defer erasure.Wait()
		erasure.Go(func() { runErasure(ctx, runtime, shares, stateChanged) })
		var state *pb.KeyState
		var retry <-chan time.Time
		registryChanged, wasFirst := runtime.Trust.GetChangeSignal(), true
		for {
			select {
			case <-ctx.Done():
				return nil
			case state = <-states:
			case <-registryChanged: // This gateway may have become the first.
				registryChanged = runtime.Trust.GetChangeSignal()
			case <-addresses.aliasFound:
			case <-retry:
			}
			retry = nil
			if isFirst := addresses.isFirstGateway(); isFirst != wasFirst {
				wasFirst = isFirst
				runtime.Logger.Warn("only the site's first gateway takes part in key sharing", "is_first", isFirst, "advertise_address", runtime.Config.AdvertiseAddress,
					"gateway_addresses", runtime.Trust.GetSite(runtime.Principal.Site).GetGatewayAddresses())
			}
			if state == nil {
				continue
			}
			holder.isStandby = !wasFirst
			err := holder.reconcileState(ctx, state)
			select {
			case stateChanged <- struct{}{}:
			default:
			}
			// After a conflict, the state that caused it is on its way.
			if err != nil && errcode.Get(err) != errcode.Conflict && ctx.Err() == nil {
				runtime.Logger.Warn("key holder step failed", "error", err)
				retry = time.After(retryDelay)
			}
		}
	}, nil
}

// watchKeyState keeps the newest state in states, which has capacity 1, until ctx ends.
func (s *service) watchKeyState(ctx context.Context, runtime *node.Runtime, states chan *pb.KeyState) {
	var version uint64
	for range timing.Repeat(ctx, retryDelay, timing.Immediately, timing.FixedDelay) {
		s.disconnectedSince.CompareAndSwap(nil, new(time.Now()))
		stream, err := pb.NewKeysClient(runtime.Core).WatchKeyState(ctx, new(pb.Empty), coreclient.LongPoll)
		for err == nil {
			var state *pb.KeyState
			if state, err = stream.Recv(); err != nil {
				break
			}
			s.disconnectedSince.Store(nil)
			// A watch that moves to a lagging core sees older states first.
			if state.GetVersion() > version {
				version = state.GetVersion()
				runtime.Trust.ObserveLogIndex(version)
				select {
				case <-states:
				default:
				}
				states <- state
			}
		}
		runtime.Logger.Debug("key state watch ended", "error", err)
	}
}
