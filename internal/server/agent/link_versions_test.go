package agent

import (
	"fmt"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/server/agent/statcache"
)

func TestChainSearchVisitsEachLinkVersionOnce(t *testing.T) {
	const linkCount, versionCount = 10, 4
	cache, err := statcache.Open([]string{t.TempDir()}, slog.Default())
	require.NoError(t, err)
	defer cache.Close()
	a := &agent{runtime: newFixture(t).agent.Runtime, cache: cache, updaters: map[string]*updater{}}
	collection := &pb.Collection{Id: 1, Root: []byte(t.TempDir())}
	job, release, err := a.getUpdater(collection.Name).prepareRootlessJob(collection)
	require.NoError(t, err)
	defer release()
	tree := &savedTree{listedTree: a.getUpdater(collection.Name).newListedTree(collection, job)}
	for index := range linkCount {
		for offset := range versionCount {
			path, text := fmt.Sprint("link", index), fmt.Append(nil, "link", (index+offset)%linkCount)
			if offset == 0 {
				text = fmt.Append(nil, "file", index)
			}
			hash := content.Sum(text)
			link := &pb.FileVersion{Path: []byte(path), Type: pb.EntryType_ENTRY_TYPE_SYMLINK, Hash: hash[:]}
			// The indexed target outlasts the copy.
			tree.addEntry(&pb.Entry{File: link, LinkTarget: &pb.LinkTarget{Text: text}, IsCopyLost: true})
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
