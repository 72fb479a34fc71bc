package projects

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/dev/catalogtest"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
)

// shareLink gives bob the project "study" with the saved symbolic link "data/link".
func shareLink(f *catalogtest.Fixture, target *pb.LinkTarget) {
	link := catalogtest.NewFile(f.RegisterCollection("data"), "link", 1)
	link.Type, target.Hash = pb.EntryType_ENTRY_TYPE_SYMLINK, link.Hash
	f.PublishBatches(&pb.ChangeBatch{CollectionId: link.CollectionId, Files: []*pb.FileVersion{link}, LinkTargets: []*pb.LinkTarget{target}})
	f.SaveFiles(link)
	f.ShareFiles("study", "data/link")
}

func TestWithdrawnLinkIsNotResolved(t *testing.T) {
	f := catalogtest.NewFixture(t)
	shareLink(f, &pb.LinkTarget{Text: []byte("patients/name")})
	_, _, err := holdProject(f.Ctx, &view.Request{Core: f.Core, Caller: catalogtest.Alice},
		&pb.HoldProjectRequest{Project: "study", Tag: "v1"},
		func(*pb.HoldProjectProgress) error { return nil })
	require.NoError(t, err)
	message := &pb.ResolveLinkChainRequest{
		Project: names.JoinTaggedName("study", "v1"), Collection: "data", Links: []*pb.PinnedLink{{Path: []byte("link")}},
	}
	resolved, err := f.ConnectClients(catalogtest.Bob).ResolveLinkChain(f.Ctx, message)
	require.NoError(t, err)
	require.Equal(t, "patients/name", string(resolved.AbsentTarget))

	_, err = f.ConnectClients(catalogtest.Alice).RemoveItems(f.Ctx, f.NewProjectRequest("study", "data/link"))
	require.NoError(t, err)
	resolved, err = f.ConnectClients(catalogtest.Bob).ResolveLinkChain(f.Ctx, message)
	require.Empty(t, string(resolved.GetAbsentTarget()))
	catalogtest.RequireCode(t, errcode.Denied, err)
}

func TestOnlyTheOwnerSeesAnAliasOfTheRoot(t *testing.T) {
	f := catalogtest.NewFixture(t)
	shareLink(f, &pb.LinkTarget{Text: []byte("../former/table"), RootAlias: []byte("/home/alice/former")})
	for caller, expected := range map[principal.Principal]string{catalogtest.Alice: "/home/alice/former", catalogtest.Bob: ""} {
		stream, err := f.ConnectClients(caller).List(f.Ctx, &pb.ListRequest{Name: "study", Recursive: true, IncludeLinkTargets: true})
		require.NoError(t, err)
		listing, err := stream.Recv()
		require.NoError(t, err)
		require.Equal(t, "../former/table", string(listing.Entries[0].LinkTarget.Text))
		require.Equal(t, expected, string(listing.Entries[0].LinkTarget.RootAlias))
	}
}
