//go:build linux

package protectjob

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/dev/transporttest"
	"github.com/fedstore/fedstore/internal/server/agent/collections"
	"github.com/fedstore/fedstore/internal/server/agent/indexer"
	"github.com/fedstore/fedstore/internal/server/agent/originals"
	"github.com/fedstore/fedstore/internal/server/agent/regions"
	"github.com/fedstore/fedstore/internal/server/agent/statcache"
)

// markCounter counts the paths that protects claim.
type markCounter struct {
	pb.UnimplementedDurabilityServer
	pathCount atomic.Int64
}

func (c *markCounter) MarkProtectedPaths(_ context.Context, request *pb.MarkProtectedPathsRequest) (*pb.Empty, error) {
	c.pathCount.Add(int64(len(request.Paths)))
	return &pb.Empty{}, nil
}

type discardingProtectStream struct{ pb.Agent_ProtectServer }

func (discardingProtectStream) Send(*pb.ProtectProgress) error { return nil }

// linkCatalog lists a file and a symbolic link in "d", and the file "target".
type linkCatalog struct {
	pb.UnimplementedCatalogServer
	linkTarget *pb.LinkTarget
}

func (c linkCatalog) List(request *pb.ListRequest, stream pb.Catalog_ListServer) error {
	entries := []*pb.Entry{
		{Path: []byte("data/d/link"), File: &pb.FileVersion{Path: []byte("d/link"), Type: pb.EntryType_ENTRY_TYPE_SYMLINK}, LinkTarget: c.linkTarget},
		{Path: []byte("data/d/table"), File: &pb.FileVersion{Path: []byte("d/table"), Type: pb.EntryType_ENTRY_TYPE_FILE}},
	}
	if string(request.Path) == collectionName {
		entries = append(entries, &pb.Entry{Path: []byte("data/target"), File: &pb.FileVersion{Path: []byte("target")}})
	}
	return stream.Send(&pb.ListPage{Entries: entries})
}

func TestProjectPathIsClaimedBeforeItsLinksAreRead(t *testing.T) {
	require.EqualValues(t, 2, countClaimsBeforeReads(t, nil))
}

func TestRecordedLinkTargetIsClaimedBeforeLinksAreRead(t *testing.T) {
	require.EqualValues(t, 2+3, countClaimsBeforeReads(t, &pb.LinkTarget{Text: []byte("../target")}))
}

// An expected failure: see journal/bugs/links/hung_link_keeps_recorded_target_released.md.
func TestTargetOfAnUnreadableLinkOfVersion3IsClaimed(t *testing.T) {
	recordedCount := countClaimsBeforeReads(t, &pb.LinkTarget{Text: []byte("../target")})
	require.Less(t, countClaimsBeforeReads(t, nil), recordedCount, "the expected failure is absent; update docs/known-issues.md")
	t.Skip("expected failure: the index has only the hash of the link's text")
}

// countClaimsBeforeReads runs a project's protect of "d" that can read no link.
func countClaimsBeforeReads(t *testing.T, linkTarget *pb.LinkTarget) int64 {
	marks, federation := &markCounter{}, transporttest.NewFederation(t, site)
	core := federation.NewServer(principal.Principal{Site: site, Role: principal.RoleCore, Name: "core"})
	pb.RegisterDurabilityServer(core.Runtime.Server, marks)
	pb.RegisterCatalogServer(core.Runtime.Server, linkCatalog{linkTarget: linkTarget})
	core.Start()
	closedCache, err := statcache.Open([]string{t.TempDir()}, slog.Default())
	require.NoError(t, err)
	closedCache.Close()
	reads := originals.NewService(indexer.NewService(collections.NewRegistry(federation.NewServer(agentPrincipal).Runtime, closedCache)))
	job := &protectJob{
		service: NewService(reads, nil), request: &pb.ProtectRequest{Name: "study"}, reporter: newProtectReporter(discardingProtectStream{}),
	}
	target := &protectTarget{Target: regions.Target{Collection: &pb.Collection{Id: 1, Name: collectionName}, Path: []byte(collectionName + "/d")}}
	require.ErrorContains(t, job.saveProject(t.Context(), []*protectTarget{target}), "the stat cache is closed")
	return marks.pathCount.Load()
}

func TestProtectOfAProjectSkipsATransferredCollection(t *testing.T) {
	kept := &pb.Collection{Id: 1, Name: "kept"} // An agent without an epoch has the empty owner.
	registry := collections.NewRegistry(transporttest.NewFederation(t, site).NewServer(agentPrincipal).Runtime, nil)
	registry.SetCollection(kept, 0)
	registry.SetCollection(&pb.Collection{Id: 2, Name: "transferred"}, 0)
	registry.Catalog = projectCatalog{collections: []*pb.Collection{kept, {Id: 2, Owner: "bob"}}}
	targets, err := (&Service{registry: registry}).findProtectTargets(t.Context(), &pb.ProtectRequest{Name: "study"})
	require.NoError(t, err)
	require.Len(t, targets, 1)
	require.Same(t, kept, targets[0].Collection)
}

// projectCatalog knows one project.
type projectCatalog struct {
	pb.CatalogClient
	collections []*pb.Collection
}

func (c projectCatalog) GetName(context.Context, *pb.GetNameRequest, ...grpc.CallOption) (*pb.NameInfo, error) {
	return &pb.NameInfo{Project: &pb.Project{}, Collections: c.collections}, nil
}
