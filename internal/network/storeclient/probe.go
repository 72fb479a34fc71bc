package storeclient

import (
	"context"
	"fmt"
	"io"
	"net/http"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/network/transport"
)

// ProbeSize is the size of the response to a probe in bytes. It spans several packets, so a path that
// drops full-sized ones fails.
const ProbeSize = 4 << 10

// ProbeStore makes the store at target read and verify one cell of stripeID, or none if that is 0, and
// receives its response. It uses a new connection, since a firewall can let established ones continue.
func ProbeStore(ctx context.Context, dialer *transport.Dialer, target transport.Target, stripeID uint64) error {
	dialer = dialer.Clone()
	defer dialer.Close()
	response, err := dialer.DoBulk(ctx, target, http.MethodGet, fmt.Sprintf("/v1/probes/%d", stripeID), nil, 0)
	if err != nil {
		return err
	}
	defer response.Close()
	if _, err := io.ReadFull(response, make([]byte, ProbeSize)); err != nil {
		return errcode.New(errcode.Unavailable, "read %d bytes from %s: %w", ProbeSize, target, err)
	}
	return nil
}
