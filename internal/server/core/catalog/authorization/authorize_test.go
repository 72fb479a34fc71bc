package authorization

import (
	"math"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/dev/catalogtest"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
)

func TestGrantOpensOnlyThePinnedVersionUntilRevoked(t *testing.T) {
	f := catalogtest.NewFixture(t)
	id, otherID := f.RegisterCollection("data"), f.RegisterCollection("other")
	// The neighbor and the other collection's file have the same hash as the shared one.
	shared, neighbor, other, changed := catalogtest.NewFile(id, "a", 1), catalogtest.NewFile(id, "b", 1), catalogtest.NewFile(otherID, "a", 1), catalogtest.NewFile(id, "a", 2)
	f.PublishFiles(shared, neighbor)
	f.PublishFiles(other)
	stripeID, otherStripeID := f.SaveFiles(shared, neighbor), f.SaveFiles(other)
	f.ShareFiles("study", "data/a")
	f.PublishFiles(changed)
	changedStripeID := f.SaveFiles(changed)

	for _, purpose := range []pb.ReadPurpose{catalogtest.Origin, catalogtest.Fragments, catalogtest.Keys} {
		require.Equal(t, errcode.OK, f.GetFileCode(catalogtest.Bob, "study", purpose, shared, stripeID))
		require.Equal(t, errcode.Denied, f.GetFileCode(catalogtest.Bob, "study", purpose, neighbor, stripeID))
		require.Equal(t, errcode.Denied, f.GetFileCode(catalogtest.Bob, "study", purpose, other, otherStripeID))
		require.Equal(t, errcode.Corrupt, f.GetFileCode(catalogtest.Bob, "study", purpose, changed, changedStripeID))
		require.Equal(t, errcode.NotFound, f.GetFileCode(catalogtest.Bob, "data", purpose, shared, stripeID))
		require.Equal(t, errcode.OK, f.GetFileCode(catalogtest.AliceAgent, "data", purpose, changed, changedStripeID))
		require.Equal(t, errcode.Denied, f.GetFileCode(catalogtest.Alice, "data", purpose, other, otherStripeID))
		require.Equal(t, errcode.Denied, f.GetFileCode(catalogtest.NewPrincipal(principal.RoleAdmin, "alice"), "data", purpose, shared, stripeID))
	}
	require.Equal(t, errcode.Conflict, f.GetFileCode(catalogtest.Bob, "study", catalogtest.Fragments, shared, changedStripeID))
	require.Equal(t, errcode.Corrupt, f.GetFileCode(catalogtest.Alice, "data", catalogtest.Origin, shared, 0))
	require.Equal(t, errcode.OK, f.GetFileCode(catalogtest.Alice, "data", catalogtest.Fragments, shared, stripeID))
	_, err := f.ConnectClients(catalogtest.CarolAgent).Authorize(f.Ctx, &pb.AuthorizeRequest{Subject: transport.ToSubject(catalogtest.Bob), Name: "study", Files: []*pb.FileVersion{shared}})
	catalogtest.RequireCode(t, errcode.NotFound, err)

	_, err = f.ConnectClients(catalogtest.Alice).RevokeGrant(f.Ctx, f.NewProjectRequest("study"))
	require.NoError(t, err)
	for _, purpose := range []pb.ReadPurpose{catalogtest.Origin, catalogtest.Fragments, catalogtest.Keys} {
		require.Equal(t, errcode.NotFound, f.GetFileCode(catalogtest.Bob, "study", purpose, shared, stripeID))
	}
	// The fixture's cached registry does not change, so only the access state refuses these.
	f.Members.RevokeCredentials(catalogtest.Alice.Site, catalogtest.Alice.Name)
	require.Equal(t, errcode.Denied, f.GetFileCode(catalogtest.Alice, "data", catalogtest.Fragments, shared, stripeID))
	_, err = f.ConnectClients(catalogtest.Alice).CreateProject(f.Ctx, &pb.ProjectRequest{Project: "other"})
	catalogtest.RequireCode(t, errcode.Denied, err)
	newAgent := catalogtest.AliceAgent
	newAgent.Generation = math.MaxUint64
	require.Equal(t, errcode.Denied, f.GetFileCode(catalogtest.AliceAgent, "data", catalogtest.Keys, changed, 0))
	require.Equal(t, errcode.OK, f.GetFileCode(newAgent, "data", catalogtest.Keys, changed, 0))
	f.Members.DisableUser(catalogtest.Alice.Site, catalogtest.Alice.Name)
	require.Equal(t, errcode.Denied, f.GetFileCode(newAgent, "data", catalogtest.Keys, changed, 0))
}

func TestPackSeedNeedsEveryRecord(t *testing.T) {
	f := catalogtest.NewFixture(t)
	id := f.RegisterCollection("data")
	files := []*pb.FileVersion{catalogtest.NewFile(id, "d/a", 1), catalogtest.NewFile(id, "d/b", 2), catalogtest.NewFile(id, "d/c", 3), catalogtest.NewFile(id, "e", 4)}
	f.PublishFiles(files...)
	wholeID := f.SaveFiles(files[1], files[0])

	const sessionID = 77
	items, payloadSize := durabilitytest.NewItems(files[2:]...)
	items[1].Abandoned = true
	partial, err := f.Stripes.ReserveStripe(sessionID, id, payloadSize)
	require.NoError(t, err)
	require.Empty(t, f.GetPackSeeds(catalogtest.Alice, "data", partial.Id))
	_, err = f.Stripes.Execute(durabilitytest.NewCommitCommand(partial, items))
	require.NoError(t, err)
	all := []uint64{wholeID, partial.Id, partial.Id + 1000}

	require.Equal(t, all[:2], f.GetPackSeeds(catalogtest.AliceAgent, "data", all...))
	f.ShareFiles("study", "data/d")
	require.Equal(t, all[:1], f.GetPackSeeds(catalogtest.Bob, "study", all...))
	f.ShareFiles("study", "data/e")
	require.Equal(t, all[:2], f.GetPackSeeds(catalogtest.Bob, "study", all...))
	_, err = f.ConnectClients(catalogtest.Alice).RemoveItems(f.Ctx, f.NewProjectRequest("study", "data/d/a"))
	require.NoError(t, err)
	require.Equal(t, all[1:2], f.GetPackSeeds(catalogtest.Bob, "study", all...))
	f.PublishFiles(catalogtest.NewFile(id, "e", 5))
	f.ShareFiles("study", "data/e")
	require.Empty(t, f.GetPackSeeds(catalogtest.Bob, "study", all...))
}

func TestAgentReadsOnlyTheCollectionsThatItServes(t *testing.T) {
	f := catalogtest.NewFixture(t)
	file := catalogtest.NewFile(f.RegisterCollection("data"), "a", 1)
	f.PublishFiles(file)
	stripeID := f.SaveFiles(file)
	f.ShareFiles("study", "data/a")
	f.Members.AddPublisher(catalogtest.Alice.Site, "second-agent", catalogtest.Alice.Name)
	f.Members.AddPublisher(catalogtest.Bob.Site, "reader-agent", catalogtest.Bob.Name)

	require.Equal(t, []uint64{stripeID}, f.GetPackSeeds(catalogtest.AliceAgent, "data", stripeID))
	for agentName, name := range map[string]string{"second-agent": "data", "reader-agent": "study"} {
		agent := catalogtest.NewPrincipal(principal.RoleAgent, agentName)
		require.Empty(t, f.GetPackSeeds(agent, name, stripeID))
		for _, purpose := range []pb.ReadPurpose{catalogtest.Origin, catalogtest.Fragments, catalogtest.Keys} {
			require.Equal(t, errcode.Denied, f.GetFileCode(agent, name, purpose, file, stripeID), "%s, %v", agentName,
				purpose)
		}
	}
}

func TestReadsAreAuditedOrRefused(t *testing.T) {
	f := catalogtest.NewFixture(t)
	id, otherID := f.RegisterCollection("data"), f.RegisterCollection("other")
	files := []*pb.FileVersion{catalogtest.NewFile(id, "a", 1), catalogtest.NewFile(id, "secret", 1), catalogtest.NewFile(otherID, "a", 1)}
	f.PublishFiles(files[:2]...)
	f.PublishFiles(files[2])
	f.ShareFiles("study", "data/a", "other")
	_, err := f.ResolveFetch(catalogtest.Bob, &pb.ResolveFetchRequest{Name: "study"})
	require.NoError(t, err)
	_, err = f.AuthorizeRead(catalogtest.Bob, "study", catalogtest.Origin, files)
	require.NoError(t, err)

	_, err = f.ReadAudit(catalogtest.Bob, "study")
	catalogtest.RequireCode(t, errcode.Denied, err)
	lines, err := f.ReadAudit(catalogtest.Alice, "study")
	require.NoError(t, err)
	require.Equal(t, []string{
		"alice@site01 create []", "alice@site01 grant []bob@site01", "alice@site01 add [data/a other]",
		"bob@site01 fetch [data other]", "bob@site01 read-origin [data/a other/a]", "site02",
	}, lines)
	lines, err = f.ReadAudit(catalogtest.Alice, "data")
	require.NoError(t, err)
	require.Equal(t, []string{
		"alice@site01 publish []", "alice@site01 create []", "alice@site01 grant []bob@site01", "alice@site01 add [data/a]",
		"bob@site01 fetch [data]", "bob@site01 read-origin [data/a]", "site02",
	}, lines)

	for _, directory := range f.Core.Runtime.Config.StateDirectories {
		// The server recreates a missing directory within a second, so a file takes its name.
		require.NoError(t, os.Rename(directory, directory+"-removed"))
		require.NoError(t, os.WriteFile(directory, nil, 0o600))
		require.NoError(t, os.RemoveAll(directory+"-removed"))
	}
	_, err = f.AuthorizeRead(catalogtest.Bob, "study", catalogtest.Origin, files)
	catalogtest.RequireCode(t, errcode.Unavailable, err)
}
