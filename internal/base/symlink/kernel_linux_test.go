package symlink

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// mirroredTree has the same entries in a directory and in a map. The parent of its root holds nothing else.
type mirroredTree struct {
	t     *testing.T
	root  string
	nodes map[string]Node
	links []string
}

func newMirroredTree(t *testing.T) *mirroredTree {
	parent, err := filepath.EvalSymlinks(t.TempDir())
	require.NoError(t, err)
	require.NoError(t, os.Mkdir(parent+"/root", 0o755))
	return &mirroredTree{t: t, root: parent + "/root", nodes: map[string]Node{}}
}

func (m *mirroredTree) addLink(linkPath, text string) {
	require.NoError(m.t, os.Symlink(text, path.Join(m.root, linkPath)))
	target := &pb.LinkTarget{Text: []byte(text)}
	if rest, isRooted := getRelativePath(m.root, text); isRooted {
		target = &pb.LinkTarget{Kind: pb.LinkTargetKind_LINK_TARGET_KIND_ROOTED, Text: []byte(rest)}
	} else if path.IsAbs(text) {
		target = &pb.LinkTarget{Kind: pb.LinkTargetKind_LINK_TARGET_KIND_EXTERNAL}
	}
	m.nodes[linkPath], m.links = Node{pb.EntryType_ENTRY_TYPE_SYMLINK, target}, append(m.links, linkPath)
}

func (m *mirroredTree) addRandomEntries(random *rand.Rand, outsideFile string) {
	pick := func(values ...string) string { return values[random.IntN(len(values))] }
	directories := []string{""}
	for range 30 {
		entryPath := path.Join(pick(directories...), pick("a", "b", "c"))
		if _, exists := m.nodes[entryPath]; exists {
			continue
		}
		switch kind := random.IntN(20); {
		case kind < 7:
			require.NoError(m.t, os.Mkdir(path.Join(m.root, entryPath), 0o755))
			m.nodes[entryPath], directories = Node{Type: pb.EntryType_ENTRY_TYPE_DIRECTORY}, append(directories, entryPath)
		case kind < 10:
			require.NoError(m.t, os.WriteFile(path.Join(m.root, entryPath), nil, 0o644))
			m.nodes[entryPath] = Node{Type: pb.EntryType_ENTRY_TYPE_FILE}
		case kind == 10:
			m.addLink(entryPath, outsideFile)
		default:
			text := pick("", "", "", "", m.root+"/", "../root/") + pick("a", "b", "c", "..", ".")
			for range random.IntN(3) {
				text += "/" + pick("a", "b", "c", "..", "..", ".", "")
			}
			m.addLink(entryPath, text)
		}
	}
}

// resolveLink hides the entries for which isVisible is false.
func (m *mirroredTree) resolveLink(linkPath string, isVisible func(string) bool) Chain {
	return Tree{m.root, func(entryPath string, _ []string) (Node, error) {
		if node, exists := m.nodes[entryPath]; exists && (isVisible == nil || isVisible(entryPath)) {
			return node, nil
		}
		return Node{}, ErrDangling
	}}.ResolveLink(linkPath, m.nodes[linkPath].Target)
}

// requireKernelResult returns the kind of the result.
func (m *mirroredTree) requireKernelResult(linkPath string) string {
	t, chain := m.t, m.resolveLink(linkPath, nil)
	file, err := os.Open(path.Join(m.root, linkPath))
	if errors.Is(err, syscall.ELOOP) {
		require.ErrorIs(t, chain.Err, ErrLoop, linkPath)
		return "loop"
	} else if err != nil && errors.Is(chain.Err, ErrExternal) {
		return "dangling outside"
	} else if err != nil {
		require.ErrorIs(t, chain.Err, ErrDangling, linkPath)
		require.Equal(t, errors.Is(err, syscall.ENOTDIR), chain.IsBlocked, linkPath)
		return fmt.Sprint("dangling, blocked ", chain.IsBlocked)
	}
	defer file.Close()
	openedPath, err := os.Readlink(fmt.Sprint("/proc/self/fd/", file.Fd()))
	require.NoError(t, err)
	if !strings.HasPrefix(openedPath+"/", m.root+"/") {
		require.ErrorIs(t, chain.Err, ErrExternal, linkPath)
		return "external"
	}
	info, err := file.Stat()
	require.NoError(t, errors.Join(err, chain.Err), linkPath)
	require.Equal(t, openedPath, path.Join(m.root, chain.End), linkPath)
	require.Equal(t, info.IsDir(), chain.IsDirectory, linkPath)

	needed := slices.Concat(chain.ListTargets(), chain.TraversedDirectories, []string{linkPath})
	require.Equal(t, chain, m.resolveLink(linkPath, func(entryPath string) bool {
		return slices.ContainsFunc(needed, func(other string) bool { return strings.HasPrefix(other+"/", entryPath+"/") })
	}), "%s needs an entry that its chain omits", linkPath)
	return fmt.Sprint("directory ", chain.IsDirectory, ", chain ", len(chain.Links) > 0)
}

func TestRandomLinksResolveAsInTheKernel(t *testing.T) {
	outsideFile := path.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(outsideFile, nil, 0o644))
	countByKind := map[string]int{}
	for seed := range uint64(1000) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			tree := newMirroredTree(t)
			tree.addRandomEntries(rand.New(rand.NewPCG(seed, 0)), outsideFile)
			for _, linkPath := range tree.links {
				countByKind[tree.requireKernelResult(linkPath)]++
			}
		})
	}
	t.Log(countByKind)
	require.Len(t, countByKind, 9, "the trees lack a kind of result")
}

func TestHopLimitEqualsThatOfTheKernel(t *testing.T) {
	tree := newMirroredTree(t)
	tree.addLink("1", ".")
	for hopCount := 2; hopCount <= MaxHopCount+1; hopCount++ {
		tree.addLink(fmt.Sprint(hopCount), fmt.Sprint(hopCount-1))
		require.Equal(t, hopCount > MaxHopCount, tree.requireKernelResult(fmt.Sprint(hopCount)) == "loop")
	}
}
