package relay

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/network/transport"
)

// The list of stores is loaded again for an address that it lacks, at most once in minStoreListAge, and for any
// address after maxStoreListAge.
const minStoreListAge, maxStoreListAge = time.Second, 5 * time.Minute

type storeList struct {
	addresses []string
	loadTime  time.Time
}

// forwarder connects only to the federation's nodes, so that a gateway is no proxy into its own network.
type forwarder struct {
	trust  *identity.Trust
	proxy  transport.Proxy
	core   pb.StorageMaintenanceClient
	stores atomic.Pointer[storeList]
	loads  singleflight.Group
}

// NewForwarder returns the forwarder of a gateway, which learns the addresses of stores from core.
func NewForwarder(trust *identity.Trust, proxy transport.Proxy, core pb.StorageMaintenanceClient) *transport.Forwarder {
	f := &forwarder{trust: trust, proxy: proxy, core: core}
	f.stores.Store(&storeList{})
	return &transport.Forwarder{DialNode: f.dialNode, JoinConnections: joinConnections}
}

func (f *forwarder) dialNode(ctx context.Context, address string) (net.Conn, error) {
	isNode := slices.ContainsFunc(f.trust.GetRegistry().GetSites(), func(site *pb.Site) bool {
		return site.GetCoreAddress() == address || slices.Contains(site.GetGatewayAddresses(), address)
	})
	if !isNode {
		if err := f.checkStoreAddress(ctx, address); err != nil {
			return nil, err
		}
	}
	return f.proxy.Dial(ctx, address)
}

func (f *forwarder) checkStoreAddress(ctx context.Context, address string) error {
	stores := f.stores.Load()
	if age := time.Since(stores.loadTime); age > maxStoreListAge || age > minStoreListAge && !slices.Contains(stores.addresses, address) {
		if _, err, _ := f.loads.Do("", func() (any, error) { return nil, f.loadStores(ctx) }); err != nil {
			return fmt.Errorf("list the federation's stores: %w", errcode.FromRPC(err))
		}
	}
	if !slices.Contains(f.stores.Load().addresses, address) {
		return errcode.New(errcode.Denied, "%.300q is not the address of a node of the federation", address)
	}
	return nil
}

func (f *forwarder) loadStores(ctx context.Context) error {
	table, err := f.core.GetStorageSites(ctx, &pb.Empty{})
	if err != nil {
		return err
	}
	stores := &storeList{loadTime: time.Now()}
	for _, site := range table.GetSites() {
		for _, store := range site.GetStores() {
			stores.addresses = append(stores.addresses, store.GetAddress())
		}
	}
	f.stores.Store(stores)
	return nil
}
