package federation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/server/node"
)

func TestCoreWithAStaleReplicaListsItsNodes(t *testing.T) {
	site := &pb.Site{Name: "site02", GatewayAddresses: []string{"127.0.0.1:1"}}
	replica, err := consensus.Open(consensus.Config{
		Site: site.Name, SiteID: 2, Directories: []string{t.TempDir()}, Machines: make([]kv.ApplyFunc, 2),
	})
	require.NoError(t, err)
	defer replica.Close()
	runtime := &node.Runtime{
		Principal: principal.Principal{Site: site.Name}, Trust: identity.NewTrust(&pb.SiteRegistry{Sites: []*pb.Site{site}}),
	}
	targets, err := (&service{replica: replica, runtime: runtime}).listOwnNodes()
	require.NoError(t, err)
	require.Equal(t, transport.GetGatewayTargets(site), targets)
}
