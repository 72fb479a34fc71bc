package membership

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/version"
)

// GetTopologyVersion returns the oldest version of registry for which a checked departure or voter set is still valid.
func GetTopologyVersion(registry *pb.SiteRegistry) uint64 {
	return cmp.Or(registry.GetTopologyVersion(), registry.GetVersion())
}

func (t *transaction) hasTopologyOf(checkedVersion uint64) bool {
	return GetTopologyVersion(t.registry) <= checkedVersion && checkedVersion <= t.registry.Version
}

// updateTopologyVersion precedes each write of t.registry. The founding, a join, an activation and a restore have no
// earlier registry or no actor, and always begin a new topology.
func (t *transaction) updateTopologyVersion() error {
	t.registry.TopologyVersion = 0
	if t.entry.Version < version.V3 || t.actorSite == "" {
		return nil
	}
	stored := &pb.SiteRegistry{}
	_, err := kv.GetMessage(t, []byte(registryKey), stored)
	if proto.Equal(extractTopology(stored), extractTopology(t.registry)) {
		t.registry.TopologyVersion = GetTopologyVersion(stored)
	}
	return err
}

// extractTopology omits the fields that one site can change at any rate, and that decide no departure.
func extractTopology(registry *pb.SiteRegistry) *pb.SiteRegistry {
	topology := proto.CloneOf(registry)
	topology.Version, topology.TopologyVersion, topology.NameChanges, topology.SealedWithdrawals = 0, 0, nil, nil
	for _, site := range topology.Sites {
		site.PledgeBytes, site.LinkBytesPerSecond, site.RepairBytesPerSecond, site.Maintenance = 0, 0, 0, nil
		site.CoreAddress, site.GatewayAddresses, site.DisabledUsers, site.AdminRevocationIndex = "", nil, nil, 0
		site.Revocations = slices.DeleteFunc(site.Revocations, func(revocation *pb.CredentialRevocation) bool {
			return site.ExpulsionIndex != 0 || !principal.Role(revocation.Role).IsSiteNode()
		})
	}
	return topology
}
