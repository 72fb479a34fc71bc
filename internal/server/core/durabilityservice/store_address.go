package durabilityservice

import (
	"context"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/health"
)

// addressCheckTimeout is below the timeout of a store's report.
const addressCheckTimeout = 3 * time.Second

// checkStoreAddress refuses to replace the address of known by one at which the store does not answer.
func (s *service) checkStoreAddress(ctx context.Context, store principal.Principal, known *pb.StorageStore, address string,
) error {
	if known == nil || known.Address == address {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, addressCheckTimeout)
	defer cancel()
	if err := s.dialer.CheckAddress(ctx, health.GetStoreTarget(store.Site, store.Name, address)); err != nil {
		return errcode.New(errcode.Conflict, "advertise_address %q was not recorded: %s", address, err.Error())
	}
	return nil
}
