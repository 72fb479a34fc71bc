package publishing

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/dev/catalogtest"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
)

func TestAgentListsNoEntryThatItsFirstBatchWillDelete(t *testing.T) {
	f := catalogtest.NewFixture(t)
	id := f.RegisterCollection("data")
	f.PublishFiles(catalogtest.NewFile(id, "a", 1))
	listing := &pb.ListRequest{Name: "data", Recursive: true, IncludeParentDirectories: true, Consistency: &pb.Consistency{Linearizable: true}}
	f.RequireListing(catalogtest.AliceAgent, listing, "a=1")

	// An unpublish and a registration are both interrupted before they clear the shard.
	agent, core := catalogtest.AliceAgent, f.Services.(interface{ getCore() *view.Core }).getCore()
	options := &pb.CollectionOptions{AgentSite: agent.Site, AgentName: agent.Name, Root: []byte("/data")}
	for _, command := range []*pb.SharingCommand{
		{Command: &pb.SharingCommand_UnpublishCollection{UnpublishCollection: &pb.Empty{}}},
		{Command: &pb.SharingCommand_RegisterCollection{RegisterCollection: options}},
	} {
		command.User, command.Name = catalogtest.Alice.GetAddress(), "data"
		_, _, err := core.ProposeSharing(f.Ctx, nil, command)
		require.NoError(t, err)
	}
	f.RequireListing(agent, listing)

	f.PublishFiles(catalogtest.NewFile(id, "b", 2))
	f.RequireListing(agent, listing, "b=2")
}
