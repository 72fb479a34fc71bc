package catalog

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/content"
)

func TestLinkResolutionNamesASilentAgentBeforeTheDeadline(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	gateway, err := net.Listen("tcp", "127.0.0.1:0") // It never accepts, like a paused process.
	require.NoError(t, err)
	defer gateway.Close()
	link := &pb.PinnedLink{Path: []byte("link"), Text: []byte("/data/table")}
	file, hash := newFile(f.registerCollection("data"), "link", uint64(len(link.Text))), content.Sum(link.Text)
	file.Type, file.Hash = pb.EntryType_ENTRY_TYPE_SYMLINK, hash[:]
	f.shareFiles("study")
	f.publishLegacyStage("study", []string{"data/link"}, file)
	f.federation.UpdateSite(alice.Site, func(site *pb.Site) { site.GatewayAddresses = []string{gateway.Addr().String()} })

	ctx, cancel := context.WithTimeout(f.ctx, 4*time.Second)
	defer cancel()
	message := &pb.ResolveLinkChainRequest{Project: "study", Collection: "data", Links: []*pb.PinnedLink{link}}
	_, err = (&request{server: f.server, caller: alice}).resolveLinkChain(ctx, message)
	require.ErrorContains(t, err, "agent alice-agent@"+alice.Site+" did not resolve it")
	require.NoError(t, ctx.Err())
}
