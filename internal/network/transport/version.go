package transport

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"google.golang.org/grpc/peer"
	"google.golang.org/protobuf/proto"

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

// AdaptDirectory returns directory as an agent that supports agentVersion must see it. An agent of version.V2
// refuses every node of a site once its directory has a later version.
func AdaptDirectory(directory *pb.Directory, agentVersion uint32) *pb.Directory {
	if agentVersion == version.V2 && directory.GetFederationVersion() > agentVersion {
		directory = proto.CloneOf(directory)
		directory.FederationVersion = agentVersion
	}
	return directory
}

// verifyVersion refuses the nodes of a site, and the administrators of a lost site, that do not
// support the active version. Older users and agents keep working.
func (c *caller) verifyVersion(subject principal.Principal) error {
	activeVersion := version.Decode(c.trust.GetDirectory().GetFederationVersion())
	isLost := c.trust.GetSite(subject.Site).GetState() == pb.SiteState_SITE_STATE_LOST
	switch {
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
