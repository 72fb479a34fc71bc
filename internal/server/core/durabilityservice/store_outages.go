package durabilityservice

import (
	"context"
	"slices"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// ListStoreOutages implements pb.StorageMaintenanceServer.
func (s *service) ListStoreOutages(ctx context.Context, _ *pb.Empty) (*pb.StoreOutages, error) {
	if _, err := transport.RequirePeer(ctx, principal.RoleUser, principal.RoleAdmin); err != nil {
		return nil, err
	}
	table, err := s.replica.LoadSiteTable()
	if err != nil {
		return nil, err
	}
	outages := &pb.StoreOutages{}
	for _, site := range table.Sites {
		if slices.ContainsFunc(site.Stores, func(store *pb.StorageStore) bool { return store.Down && !placement.IsStoreLost(store) }) {
			outages.Sites = append(outages.Sites, site.Name)
		}
	}
	return outages, nil
}
