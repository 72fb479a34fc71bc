package coreclient

import (
	"context"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/version"
)

// RequireVersion returns errcode.Unavailable unless requiredVersion, which features need, is active. Unlike
// that answer from a core, it is not repeated until ctx ends.
func (c *Connection) RequireVersion(ctx context.Context, requiredVersion uint32, features string) error {
	getVersion := func() uint32 { return version.Decode(c.trust.GetRegistry().GetFederationVersion()) }
	if getVersion() >= requiredVersion {
		return nil
	}
	if err := c.RefreshRegistry(ctx); err != nil || getVersion() >= requiredVersion {
		return errcode.FromRPC(err)
	}
	return errcode.New(errcode.Unavailable, "%s need federation version %d, but version %d is active; 'fedstore status' names the nodes that must be upgraded",
		features, requiredVersion, getVersion())
}
