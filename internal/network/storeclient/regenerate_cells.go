package storeclient

import (
	"context"
	"fmt"
	"io"
	"net/http"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/network/transport"
)

// RegenerateCells is RegenerateGroup for only the cells of some data fragments. An agent of 6960906 refuses it.
func RegenerateCells(
	ctx context.Context, dialer *transport.Dialer, target transport.Target, group *pb.Regeneration, fragmentIndexes []int,
) (io.ReadCloser, error) {
	fragmentMask := 0
	for _, fragmentIndex := range fragmentIndexes {
		fragmentMask |= 1 << fragmentIndex
	}
	path := fmt.Sprintf("/v1/regenerated-groups/%d/%d/%d/%d", group.StripeId, group.GroupIndex, group.LogIndex, fragmentMask)
	response, err := dialer.DoBulk(ctx, target, http.MethodGet, path, nil, 0)
	if err != nil {
		return nil, fmt.Errorf("regenerate fragments %v of group %d of stripe %d at %s: %w",
			fragmentIndexes, group.GroupIndex, group.StripeId, target, err)
	}
	return response, nil
}
