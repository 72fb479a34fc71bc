package coreclient

import (
	"cmp"
	"context"
	"strings"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
)

// blockerTimeout bounds the read of the nodes that prevent an activation.
const blockerTimeout = 5 * time.Second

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
	ctx, cancel := context.WithTimeout(ctx, blockerTimeout)
	defer cancel()
	release, _ := pb.NewMembershipClient(c).GetSiteRelease(ctx, &pb.Empty{}) // The refusal stands without the names.
	blockers := names.EscapeText(strings.Join(release.GetUpgradeBlockers(), "; "))
	return errcode.New(errcode.Unavailable, "%s need federation version %d, but version %d is active; %s",
		features, requiredVersion, getVersion(), cmp.Or(blockers, "'fedstore status' names the nodes that must be upgraded"))
}
