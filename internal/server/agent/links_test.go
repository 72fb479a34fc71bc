package agent

import (
	"cmp"
	"errors"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/symlink"
	"github.com/fedstore/fedstore/internal/dev/transporttest"
	"github.com/fedstore/fedstore/internal/server/agent/collections"
	"github.com/fedstore/fedstore/internal/server/agent/indexer"
	"github.com/fedstore/fedstore/internal/server/agent/linktree"
)

func (f *fixture) createLink(path, text string) {
	path = filepath.Join(f.root, path)
	require.NoError(f.t, os.MkdirAll(filepath.Dir(path), 0o755))
	require.NoError(f.t, os.Symlink(text, path))
}

func (f *fixture) connectScanning(role principal.Role, name string) pb.ScanningClient {
	dialer := f.federation.NewDialer(principal.Principal{Site: site, Role: role, Name: name})
	connection, err := dialer.GetConnection(f.agent.Target, "")
	require.NoError(f.t, err)
	return pb.NewScanningClient(connection)
}

func receiveLinks(stream grpc.ServerStreamingClient[pb.ScanProgress], err error) (links []*pb.ResolvedLink, _ error) {
	for err == nil {
		var progress *pb.ScanProgress
		if progress, err = stream.Recv(); progress.GetLink() != nil {
			links = append(links, progress.Link)
		}
	}
	if errors.Is(err, io.EOF) {
		return links, nil
	}
	return nil, errcode.FromRPC(err)
}

func TestLinksResolveWithinTheCollection(t *testing.T) {
	f := newFixture(t)
	for _, path := range []string{"store/a/file", "store/file", "scratch/file", "../outside"} {
		f.writeFile(path, []byte("x"))
	}
	f.createLink("alias", "store/a")
	f.createLink("store/loop", "../links/loop")
	cases := map[string]struct {
		text    string
		targets []string
		reason  error
	}{
		"relative":       {"../store/a/file", []string{"store/a/file"}, nil},
		"absolute":       {f.root + "/store//file", []string{"store/file"}, nil},
		"reentering":     {"../../data/store/file", []string{"store/file"}, nil},
		"chain":          {"relative", []string{"links/relative", "store/a/file"}, nil},
		"directory":      {"../store/a/", []string{"store/a"}, nil},
		"root":           {"..", []string{""}, nil},
		"through-link":   {"../alias/../file", []string{"alias", "store/file"}, nil},
		"through-file":   {"../store/file/..", nil, symlink.ErrDangling},
		"dangling":       {"../store/absent", nil, symlink.ErrDangling},
		"excluded":       {"../scratch/file", nil, symlink.ErrExcluded},
		"outside":        {"../../outside", nil, symlink.ErrExternal},
		"above-root":     {"../..", nil, symlink.ErrExternal},
		"chain-outwards": {"outside", []string{"links/outside"}, symlink.ErrExternal},
		"loop":           {"../store/loop", []string{"store/loop"}, symlink.ErrLoop},
	}
	request := &pb.ScanRequest{}
	for name, link := range cases {
		f.createLink("links/"+name, link.text)
		request.Paths = append(request.Paths, []byte("links/"+name))
	}
	_, err := f.callPublish(f.alice, &pb.PublishRequest{Name: collectionName, Root: []byte(f.root), Excludes: []string{"scratch"}})
	require.NoError(t, err)
	files := f.listFiles()
	request.CollectionId = files["alias"].CollectionId

	_, err = receiveLinks(f.connectScanning(principal.RoleUser, "bob").ResolveLinks(t.Context(), request))
	require.Equal(t, errcode.Denied, errcode.Get(err))
	links, err := receiveLinks(f.connectScanning(principal.RoleCore, "core").ResolveLinks(t.Context(), request))
	require.NoError(t, err)
	require.Len(t, links, len(cases))
	for _, link := range links {
		expected := cases[filepath.Base(string(link.Path))]
		var actualTargets []string
		for _, target := range link.Targets {
			actualTargets = append(actualTargets, string(target))
		}
		require.Equal(t, expected.targets, actualTargets, "%s", link.Path)
		require.Equal(t, cmp.Or(expected.reason, errors.New("")).Error(), link.UnresolvedReason, "%s", link.Path)
		require.Equal(t, files[string(link.Path)].Hash, link.Hash)
		isExternal := slices.Contains([]string{"absolute", "reentering", "outside", "above-root"}, filepath.Base(string(link.Path)))
		require.Equal(t, isExternal, link.IsExternal, "%s", link.Path)
	}
}

func TestLinkReturnsThroughAnAliasOfTheRoot(t *testing.T) {
	publishRoot, err := filepath.EvalSymlinks(t.TempDir())
	require.NoError(t, err)
	f := &fixture{t: t, root: filepath.Join(publishRoot, "data")}
	f.writeFile("table", nil)
	f.createLink("../former", "data")
	f.createLink("../old/disk", "..")
	runtime := transporttest.NewFederation(t, site).NewServer(agentPrincipal).Runtime
	runtime.Config.PublishRoots = []string{publishRoot}
	indexes := indexer.NewService(collections.NewRegistry(runtime, nil))
	for alias, expected := range map[string][]string{"former": {"table"}, "old/disk/data": {"table"}, "old": nil, "absent": nil} {
		textByPath := map[string][]byte{"link": []byte(filepath.Join(publishRoot, alias, "table"))}
		link := linktree.ResolveTexts(indexes.NewLinkTranslator(f.root), "link", textByPath)
		require.Equal(t, expected, link.ListTargets(), alias)
	}
}

func TestLinkReturnsThroughAnyAliasOfAPath(t *testing.T) {
	parent, err := filepath.EvalSymlinks(t.TempDir())
	require.NoError(t, err)
	f := &fixture{t: t, root: filepath.Join(parent, "published/data")}
	f.writeFile("raw/table", nil)
	f.createLink("../raw", "data/raw")
	f.createLink("../../home/lab", f.root)
	f.createLink("../../home/table", "lab/raw/table")
	runtime := transporttest.NewFederation(t, site).NewServer(agentPrincipal).Runtime
	runtime.Config.PublishRoots = []string{filepath.Dir(f.root)}
	indexes := indexer.NewService(collections.NewRegistry(runtime, nil))
	for _, text := range []string{parent + "/published/raw/table", parent + "/home/lab/raw/table", parent + "/home/table", "../../home/lab/raw/table"} {
		link := linktree.ResolveTexts(indexes.NewLinkTranslator(f.root), "link", map[string][]byte{"link": []byte(text)})
		require.Equal(t, []string{"raw/table"}, link.ListTargets(), text)
	}
}

func TestUnscannedChainResolvesAsIndexed(t *testing.T) {
	f := newFixture(t)
	f.activateVersion()
	f.writeFile("v1/table", nil)
	f.writeFile("v2/table", nil)
	f.createLink("current", "v1")
	f.createLink("table", "current/table")
	f.requirePublish()
	request := &pb.ScanRequest{
		CollectionId: f.listFiles()["table"].CollectionId, Paths: [][]byte{[]byte("table")}, UsesIndexedLinks: true,
	}
	scanning := f.connectScanning(principal.RoleCore, "core")
	require.NoError(t, os.Remove(filepath.Join(f.root, "current")))
	f.createLink("current", "v2")
	require.NoError(t, os.RemoveAll(filepath.Join(f.root, "v1")))

	links, err := receiveLinks(scanning.ResolveLinks(t.Context(), request))

	require.NoError(t, err)
	require.Equal(t, [][]byte{[]byte("current"), []byte("v1/table")}, links[0].Targets)
}

func TestScanFollowsLinksThroughDirectories(t *testing.T) {
	f := newFixture(t)
	f.writeFile("first", nil)
	f.requirePublish()
	f.createLink("shared/link", "../second")
	f.createLink("second/link", "../objects/used")
	f.createLink("second/back", "../shared")
	f.writeFile("objects/used", []byte("x"))
	request := &pb.ScanRequest{CollectionId: f.listFiles()["first"].CollectionId, Paths: [][]byte{[]byte("shared")}, FollowsLinks: true}
	_, err := receiveLinks(f.connectScanning(principal.RoleCore, "core").ScanPaths(t.Context(), request))
	require.NoError(t, err)
	require.Equal(t, []string{"first", "objects/used", "second/back", "second/link", "shared/link"},
		slices.Sorted(maps.Keys(f.listFiles())))
}
