package mainjob

import (
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/internal/format/content"
)

const randomDirectoryCount = 6

// randomTree is a published collection whose top-level directories are archived and deleted one by one.
type randomTree struct {
	*simtest.Federation
	t          *testing.T
	random     *rand.Rand
	name, root string
	// writers stay open until after the deletions.
	writers map[string]*os.File
	// expectedEntries describes each deleted entry, and expectedTargets the content that each deleted link led to.
	expectedEntries, expectedTargets map[string]string
	permittedCount, refusedCount     int
}

// describeEntry returns the text of a link, or the mode and the hash of a file, or the mode of a directory.
func describeEntry(t *testing.T, path string) string {
	info, err := os.Lstat(path)
	require.NoError(t, err)
	if info.Mode().Type() == fs.ModeSymlink {
		text, err := os.Readlink(path)
		require.NoError(t, err)
		return "link to " + text
	}
	return fmt.Sprint(info.Mode(), describeContent(path))
}

// describeContent follows links, and returns "" unless path leads to a file.
func describeContent(path string) string {
	data, err := os.ReadFile(path)
	if err != nil {
		return ""
	}
	return fmt.Sprintf("%x", content.Sum(data))
}

func (r *randomTree) getPath(path string) string { return filepath.Join(r.root, path) }

func (r *randomTree) generateEntries() {
	files := map[string][]byte{"README": []byte(r.name)}
	var linkPaths, writtenPaths []string
	for i := range 8 * randomDirectoryCount {
		directory := fmt.Sprint("d", i%randomDirectoryCount, []string{"", "/a", "/a/b", "/.nfs2025"}[r.random.IntN(4)])
		entryPath, data := fmt.Sprint(directory, "/", i), simtest.GenerateBytes(byte(r.random.Uint64()), r.random.IntN(1<<r.random.IntN(20)))
		switch choice := r.random.IntN(32); {
		case choice == 0:
			files[entryPath+".tmp"] = data
		case choice == 1:
			files[fmt.Sprintf("%s/.nfs%04d", directory, i)] = data
		case choice == 2:
			files[entryPath], writtenPaths = data, append(writtenPaths, entryPath)
		case choice < 12:
			files[fmt.Sprint("objects/", i)], linkPaths = data, append(linkPaths, entryPath)
		default:
			files[entryPath] = data
		}
	}
	r.root = r.WriteFiles(r.t, r.name, files)
	targets := slices.DeleteFunc(slices.Sorted(maps.Keys(files)), func(target string) bool {
		return strings.HasSuffix(target, ".tmp") || strings.HasPrefix(path.Base(target), ".nfs") || target == "README"
	})
	for _, linkPath := range linkPaths {
		target := targets[r.random.IntN(len(targets))]
		if r.random.IntN(8) == 0 {
			target = path.Dir(target)
		}
		text, err := filepath.Rel(path.Dir(linkPath), target)
		require.NoError(r.t, err)
		require.NoError(r.t, os.MkdirAll(r.getPath(path.Dir(linkPath)), 0o750))
		require.NoError(r.t, os.Symlink(text, r.getPath(linkPath)))
		targets = append(targets, linkPath)
	}
	r.RunAsUser(r.t, origin, "publish", r.root, "--name", r.name, "--exclude", "*.tmp")
	for _, writtenPath := range writtenPaths {
		writer, err := os.OpenFile(r.getPath(writtenPath), os.O_WRONLY|os.O_APPEND, 0)
		require.NoError(r.t, err)
		r.writers[writtenPath] = writer
	}
}

// recordEntry precedes the deletion of entryPath. targets has the content of each link before any deletion.
func (r *randomTree) recordEntry(entryPath string, targets map[string]string) {
	require.NotContains(r.t, r.writers, entryPath, "%s: the deletion would lose what its writer has yet to write", r.name)
	r.expectedEntries[entryPath] = describeEntry(r.t, r.getPath(entryPath))
	if targets[entryPath] != "" {
		r.expectedTargets[entryPath] = targets[entryPath]
	}
}

func (r *randomTree) listEntries(directory string) (paths []string) {
	require.NoError(r.t, fs.WalkDir(os.DirFS(r.root), directory, func(path string, _ fs.DirEntry, err error) error {
		paths = append(paths, path)
		return err
	}))
	return paths
}

// deletePermittedEntries deletes a directory after exit code 0, and otherwise what -0 has printed.
func (r *randomTree) deletePermittedEntries() {
	targets := map[string]string{}
	for _, entryPath := range r.listEntries(".") {
		if strings.HasPrefix(describeEntry(r.t, r.getPath(entryPath)), "link") {
			targets[entryPath] = describeContent(r.getPath(entryPath))
		}
	}
	for _, i := range r.random.Perm(randomDirectoryCount) {
		directory := fmt.Sprint("d", i)
		result, _ := r.RunCommand(r.t.Context(), r.GetUserProfile(origin), "archive", r.name+":"+directory, "-0")
		deletedPaths, completeTargets := strings.FieldsFunc(string(result.Stdout), func(r rune) bool { return r == 0 }), targets
		if result.ExitCode == 0 {
			r.permittedCount, deletedPaths = r.permittedCount+1, r.listEntries(directory)
		} else {
			require.Contains(r.t, []int{1, 5}, result.ExitCode, "%s", result.Stderr)
			r.refusedCount, completeTargets = r.refusedCount+1, nil
		}
		for _, deletedPath := range deletedPaths {
			r.recordEntry(deletedPath, completeTargets)
		}
		for _, deletedPath := range deletedPaths {
			require.NoError(r.t, os.RemoveAll(r.getPath(deletedPath)))
		}
	}
	for _, writer := range r.writers {
		require.NoError(r.t, writer.Close())
	}
}

// pruneHistory leaves only the archive: it deletes all other originals, and every snapshot that has them.
func (r *randomTree) pruneHistory() {
	for _, entryPath := range r.listEntries(".")[1:] {
		if entryPath != "README" {
			require.NoError(r.t, os.RemoveAll(r.getPath(entryPath)))
		}
	}
	require.NoError(r.t, os.WriteFile(r.getPath("README"), []byte("archived"), 0o644))
	r.RunAsUser(r.t, origin, "protect", r.name+":")
	r.RunAsUser(r.t, origin, "snapshot", "prune", r.name, "--keep-last", "1")
}

func TestWhatArchivePermitsToDeleteSurvivesPrunesAndThePromisedFailure(t *testing.T) {
	t.Parallel()
	const readerSite, retentionPeriod = "site05", 2 * time.Second
	topology := sim.NewTopology(7)
	topology.RoundTripMS, topology.RetentionPeriod = new(4.0), retentionPeriod.String()
	federation := simtest.Start(t, topology)
	var trees []*randomTree
	var permittedCount, refusedCount, linkCount, writerCount int
	for seed := range uint64(3) {
		r := &randomTree{
			Federation: federation, t: t, random: rand.New(rand.NewPCG(seed, 0)), name: fmt.Sprint("seed", seed),
			writers: map[string]*os.File{}, expectedEntries: map[string]string{}, expectedTargets: map[string]string{},
		}
		r.generateEntries()
		r.deletePermittedEntries()
		r.pruneHistory()
		federation.RunAsUser(t, origin, "grant", r.name, sim.GetUser(readerSite))
		trees, permittedCount, refusedCount = append(trees, r), permittedCount+r.permittedCount, refusedCount+r.refusedCount
		linkCount, writerCount = linkCount+len(r.expectedTargets), writerCount+len(r.writers)
	}
	require.NotContains(t, []int{permittedCount, refusedCount, linkCount, writerCount}, 0, "the seeds must cover each case")
	for _, r := range trees {
		simtest.WaitUntil(t, func() error {
			type version struct {
				Path, State string
				Archived    bool
			}
			for _, listed := range simtest.DecodeLines[version](t, federation.RunAsUser(t, origin, "ls", "-r", r.name+":", "--versions", "--json")) {
				if !listed.Archived && listed.State != "current" {
					return fmt.Errorf("%s still has a pruned copy of %q", r.name, listed.Path)
				}
			}
			return nil
		})
	}

	requireEntries := func(r *randomTree) {
		outputDirectory := t.TempDir()
		federation.RunAsUser(t, readerSite, "fetch", r.name+":", outputDirectory)
		for entryPath, expected := range r.expectedEntries {
			require.Equal(t, expected, describeEntry(t, filepath.Join(outputDirectory, entryPath)), "%s:%s", r.name, entryPath)
		}
	}
	for _, r := range trees {
		requireEntries(r)
		// The targets that no archive has named are held, but not listed.
		federation.RunAsUser(t, origin, "grant", r.name, sim.GetUser(readerSite), "--with-snapshots")
	}

	destroyOriginAndVoter(t, federation, readerSite)
	for _, r := range trees {
		requireEntries(r)
		outputDirectory := t.TempDir()
		federation.RunAsUser(t, readerSite, "fetch", r.name+":", outputDirectory, "--snapshot", "0")
		for linkPath, expected := range r.expectedTargets {
			require.Equal(t, expected, describeContent(filepath.Join(outputDirectory, linkPath)), "the target of %s:%s", r.name, linkPath)
		}
	}
}

// Each of these commands can remove a file without a copy from the index before the last step has read it.
func TestArchiveFailsIfItsCollectionChangesDuringTheLastStep(t *testing.T) {
	t.Parallel()
	federation := simtest.Start(t, sim.NewTopology(5))
	root := federation.WriteFiles(t, "data", map[string][]byte{"file": []byte("content")})
	owner, err := client.Open(federation.GetUserProfile(origin), client.Options{Timeout: simtest.Timeout})
	require.NoError(t, err)
	defer owner.Close()
	for _, arguments := range [][]string{{"unpublish", "data"}, {"publish", root, "--name", "data", "--exclude", "late"}} {
		federation.RunAsUser(t, origin, "publish", root, "--name", "data")
		_, err := owner.Archive(t.Context(), client.Target{Name: "data"}, client.ArchiveOptions{ReportFile: func(string) error {
			federation.RunAsUser(t, origin, arguments...)
			return nil
		}})
		require.ErrorContains(t, err, "during the archive")
	}
}
