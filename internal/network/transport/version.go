package transport

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"google.golang.org/grpc/peer"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/version"
)

// Both ends declare their federation versions as suffixes of their ALPN protocols, so the handshake
// selects the highest that they share.
const versionSeparator = ";fedstore="

// declareVersions returns each of protocols for every version, the highest first.
func declareVersions(protocols ...string) (declared []string) {
	for number := version.Supported; number > version.V1; number-- {
		for _, protocol := range protocols {
			declared = append(declared, fmt.Sprint(protocol, versionSeparator, number))
		}
	}
	return append(declared, protocols...)
}

// splitVersion parses an element of declareVersions.
func splitVersion(negotiated string) (protocol string, sharedVersion uint32) {
	protocol, suffix, _ := strings.Cut(negotiated, versionSeparator)
	number, _ := strconv.ParseUint(suffix, 10, 32) // 0 without a suffix
	return protocol, version.Decode(uint32(number))
}

// GetSharedVersion returns the highest federation version that both ends of a gRPC call support, or
// 0 if the call had no connection.
func GetSharedVersion(remote *peer.Peer) uint32 {
	if remote != nil {
		if other, isCaller := remote.AuthInfo.(*caller); isCaller {
			return other.sharedVersion
		}
	}
	return 0
}

// GetCallerVersion is GetSharedVersion for a handler.
func GetCallerVersion(ctx context.Context) uint32 { return getCaller(ctx).sharedVersion }

// verifyVersion refuses every caller below version.Minimum. The nodes of a site, and the administrators of
// a lost site, must also support the active version.
func (c *caller) verifyVersion(subject principal.Principal) error {
	activeVersion := version.Decode(c.trust.GetRegistry().GetFederationVersion())
	isLost := c.trust.GetSite(subject.Site).GetState() == pb.SiteState_SITE_STATE_LOST
	switch {
	case c.sharedVersion < version.Minimum:
		return version.NewObsoleteError(subject.String(), c.sharedVersion)
	case c.sharedVersion >= min(activeVersion, version.Supported): // This node may be the older end.
		return nil
	case subject.Role.IsSiteNode():
		return version.NewUpgradeError(errcode.Unavailable, subject.Site, c.sharedVersion, activeVersion)
	case subject.Role == principal.RoleAdmin && isLost:
		return version.NewUpgradeError(errcode.Conflict, subject.Site, c.sharedVersion, activeVersion)
	default:
		return nil
	}
}
