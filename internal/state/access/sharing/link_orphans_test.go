package sharing

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
)

func (f *fixture) newLinkEvent(kind pb.LinkEventKind, path string, chain ...[]byte) *pb.LinkEvent {
	return &pb.LinkEvent{CollectionId: f.project.CollectionIds[0], Kind: kind, Path: []byte(path), Paths: chain}
}

func (f *fixture) publishLinkEvents(rules []*pb.PathRule, events ...*pb.LinkEvent) {
	encoded, err := EncodeLinkEvents(events)
	require.NoError(f.t, err)
	command := newStage(f.entry.Index+1000, f.project.CollectionIds[0])
	stage := command.GetPublishStage()
	stage.Paths = [][]byte{[]byte("data")}
	stage.Mirroring = &pb.StageMirroring{BaseItemVersion: f.project.ItemVersion, Rules: rules, LinkEvents: encoded}
	f.requireCode(errcode.OK, owner, "study", command)
}

func TestRemovalStoresNothingForItsOrphans(t *testing.T) {
	f := newFixture(t)
	f.entry.Version = version.V3
	var events []*pb.LinkEvent
	for number := range 1000 {
		target := fmt.Sprint("objects/", number)
		events = append(events, f.newLinkEvent(pb.LinkEventKind_LINK_EVENT_KIND_TARGET, target),
			f.newLinkEvent(pb.LinkEventKind_LINK_EVENT_KIND_LINK, fmt.Sprint("links/", number), []byte(target)))
	}
	f.publishLinkEvents(nil, events...)
	tag := f.holdProject("v1")

	f.requireCode(errcode.OK, owner, "study", newRemoval("data", "links"))

	for _, table := range []byte{tableItemChange, tableWithdrawal} {
		value, found, err := f.state.Get(makeKey(table, f.project.Id, f.project.Version))
		require.NoError(t, err)
		require.True(t, found)
		require.Less(t, len(value), 100)
	}
	visibility, err := GetView(f.project, tag).LoadVisibility(f.state)
	require.NoError(t, err)
	require.True(t, visibility.IsWithdrawn(f.project.CollectionIds[0], []byte("objects/999")))
}

// findNeededPaths is the reference of targetSearch. It follows all chains forwards, up to their first removed element.
func findNeededPaths(chains map[string][][]byte, named, removed pathSet) pathSet {
	needed := pathSet{}
	for range len(chains) {
		for link, chain := range chains {
			isBeneath := func(root []byte) bool { return len(root) < len(link) && names.IsWithin([]byte(link), root) }
			if removed.coversPath([]byte(link)) || !named.coversPath([]byte(link)) && !slices.ContainsFunc(needed.listRoots(), isBeneath) {
				continue
			}
			if index := slices.IndexFunc(chain, removed.coversPath); index >= 0 {
				chain = chain[:index]
			}
			needed.addPaths(chain)
		}
	}
	return needed
}

func TestOrphansEqualTheReference(t *testing.T) {
	orphanCount := 0
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		var directories, links, leaves [][]byte
		for _, directory := range []string{"a", "a/b", "a.b", "c", "c/d", "e"} {
			directories = append(directories, []byte(directory))
			links = append(links, []byte(directory+"/link1"), []byte(directory+"/link2"))
			leaves = append(leaves, []byte(directory+"/file"))
		}
		choosePath := func(lists ...[][]byte) []byte {
			paths := slices.Concat(lists...)
			return paths[random.IntN(len(paths))]
		}
		named, removed, chains := pathSet{}, pathSet{}, map[string][][]byte{}
		named.addPaths([][]byte{[]byte("e"), choosePath(links), choosePath(links, leaves)})
		for _, link := range links {
			for range random.IntN(2) {
				chains[string(link)] = append(chains[string(link)], choosePath(links))
			}
			chains[string(link)] = append(chains[string(link)], choosePath(directories, leaves, leaves))
		}
		graph := newLinkGraph()
		graph.targetRoots.addPath(nil)
		graph.namedRoots = named
		for link, chain := range chains {
			graph.setChain(link, chain)
		}
		present := findNeededPaths(chains, named, removed)
		visibility := &Visibility{history: ItemHistory{orphans: &orphanTable{}}}
		for range 4 {
			path := choosePath(links, links, directories)
			removed.addPath(path)
			for _, orphan := range omitCovered(graph.removePaths([][]byte{path})) {
				visibility.addRemoval(0, 1, orphan.Path, orphan.KeptPaths)
				orphanCount++
			}
			needed := findNeededPaths(chains, named, removed)
			for _, path := range slices.Concat(links, leaves) {
				if (present.coversPath(path) || named.coversPath(path)) && !removed.coversPath(path) {
					isExpected := needed.coversPath(path) || named.coversPath(path)
					require.Equal(t, isExpected, !visibility.IsWithdrawn(1, path), "seed %d, path %s", seed, path)
				}
			}
		}
	}
	require.Greater(t, orphanCount, 500)
}
