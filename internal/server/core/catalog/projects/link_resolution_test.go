package projects

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/dev/catalogtest"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/server/core/catalog/listing"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
)

func TestLinkResolutionNamesASilentAgentBeforeTheDeadline(t *testing.T) {
	t.Parallel()
	f := catalogtest.NewFixture(t)
	gateway, err := net.Listen("tcp", "127.0.0.1:0") // It never accepts, like a paused process.
	require.NoError(t, err)
	defer gateway.Close()
	link := &pb.PinnedLink{Path: []byte("link"), Text: []byte("/data/table")}
	file, hash := catalogtest.NewFile(f.RegisterCollection("data"), "link", uint64(len(link.Text))), content.Sum(link.Text)
	file.Type, file.Hash = pb.EntryType_ENTRY_TYPE_SYMLINK, hash[:]
	f.ShareFiles("study")
	publishLegacyStage(f, "study", []string{"data/link"}, file)
	f.Federation.UpdateSite(catalogtest.Alice.Site, func(site *pb.Site) { site.GatewayAddresses = []string{gateway.Addr().String()} })

	ctx, cancel := context.WithTimeout(f.Ctx, 4*time.Second)
	defer cancel()
	message := &pb.ResolveLinkChainRequest{Project: "study", Collection: "data", Links: []*pb.PinnedLink{link}}
	_, err = listing.ResolveLinkChain(ctx, &view.Request{Core: f.Core, Caller: catalogtest.Alice}, message)
	require.ErrorContains(t, err, "agent alice-agent@"+catalogtest.Alice.Site+" did not resolve it")
	require.NoError(t, ctx.Err())
}
