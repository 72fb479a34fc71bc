package linktree

import (
	"fmt"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/dev/transporttest"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/server/agent/collections"
	"github.com/fedstore/fedstore/internal/server/agent/indexer"
	"github.com/fedstore/fedstore/internal/server/agent/originals"
	"github.com/fedstore/fedstore/internal/server/agent/statcache"
)

func TestChainSearchVisitsEachLinkVersionOnce(t *testing.T) {
	const linkCount, versionCount = 10, 4
	cache, err := statcache.Open([]string{t.TempDir()}, slog.Default())
	require.NoError(t, err)
	defer cache.Close()
	agent := principal.Principal{Site: "site01", Role: principal.RoleAgent, Name: "lab"}
	runtime := transporttest.NewFederation(t, agent.Site).NewServer(agent).Runtime
	indexes := indexer.NewService(collections.NewRegistry(runtime, cache))
	collection := &pb.Collection{Id: 1, Root: []byte(t.TempDir())}
	job, release, err := indexes.GetUpdater(collection.Name).PrepareRootlessJob(collection)
	require.NoError(t, err)
	defer release()
	tree := &SavedTree{listedTree: newListedTree(originals.NewService(indexes), collection, job)}
	for index := range linkCount {
		for offset := range versionCount {
			path, text := fmt.Sprint("link", index), fmt.Append(nil, "link", (index+offset)%linkCount)
			if offset == 0 {
				text = fmt.Append(nil, "file", index)
			}
			hash := content.Sum(text)
			link := &pb.FileVersion{Path: []byte(path), Type: pb.EntryType_ENTRY_TYPE_SYMLINK, Hash: hash[:]}
			// The indexed target outlasts the copy.
			tree.AddEntry(&pb.Entry{File: link, LinkTarget: &pb.LinkTarget{Text: text}, IsCopyLost: true})
		}
	}
	chains, err := tree.listChains(t.Context(), "link0")
	require.NoError(t, err)
	require.LessOrEqual(t, len(chains), linkCount*versionCount)
	isReached := map[string]bool{}
	for _, chain := range chains {
		if chain.Err == nil {
			isReached[chain.End] = true
		}
	}
	require.Len(t, isReached, linkCount)
}
