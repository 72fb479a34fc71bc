package web

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
)

// originProbeTimeout exceeds the time for which a gateway waits for an agent to connect again.
const originProbeTimeout = 3 * time.Second

// ErrOriginOffline is the cause of the errors of VerifyOrigins.
var ErrOriginOffline = errors.New("the machine that has the originals is offline")

// VerifyOrigins fails if one of collections, which belong to name, is known to be offline. A call that needs its
// agent would fail only after progressTimeout.
func (c *Client) VerifyOrigins(ctx context.Context, name string, collections ...string) error {
	if len(collections) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, originProbeTimeout)
	defer cancel()
	offline, _ := c.ListOfflineCollections(ctx, name) // The download reports any other failure.
	for _, collection := range collections {
		if slices.Contains(offline, collection) {
			return errcode.New(errcode.Unavailable, "collection %q: %w", collection, ErrOriginOffline)
		}
	}
	return nil
}
