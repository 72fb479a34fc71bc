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

// GetTopologyVersion returns the oldest version of directory for which a checked departure or voter set is still valid.
func GetTopologyVersion(directory *pb.Directory) uint64 {
	return cmp.Or(directory.GetTopologyVersion(), directory.GetVersion())
}

func (t *transaction) hasTopologyOf(checkedVersion uint64) bool {
	return GetTopologyVersion(t.directory) <= checkedVersion && checkedVersion <= t.directory.Version
}

// updateTopologyVersion precedes each write of t.directory. The founding, a join, an activation and a restore have no
// earlier directory or no actor, and always begin a new topology.
func (t *transaction) updateTopologyVersion() error {
	t.directory.TopologyVersion = 0
	if t.entry.Version < version.V3 || t.actorSite == "" {
		return nil
	}
	stored := &pb.Directory{}
	_, err := kv.GetMessage(t, []byte(directoryKey), stored)
	if proto.Equal(extractTopology(stored), extractTopology(t.directory)) {
		t.directory.TopologyVersion = GetTopologyVersion(stored)
	}
	return err
}

// extractTopology omits the fields that one site can change at any rate, and that decide no departure.
func extractTopology(directory *pb.Directory) *pb.Directory {
	topology := proto.CloneOf(directory)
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
