// Package format tests that this program runs on the stored state of earlier versions.
//
// Each archive in testdata is a stopped federation of five sites, with keys that exist only for this
// test. Never replace one. When a stored format changes, add another:
//
//	go test ./test/format -run TestCreateArchive -create-archive v2.tar.gz
package format

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"flag"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

const (
	// subnet is part of the replicated metadata, so it cannot change. No random subnet equals it.
	subnet = "127.255.1"
	// rootPlaceholder stands for the test's directory in archived configuration files.
	rootPlaceholder = "/FEDSTORE-ARCHIVE-ROOT"
)

var archiveName = flag.String("create-archive", "", "name of a new archive in testdata")

var savedFiles = map[string][]byte{"empty": {}, "notes/small": simtest.GenerateBytes(1, 3000), "two-blocks": simtest.GenerateBytes(2, 256<<10+1)}

func TestMain(m *testing.M) { simtest.RunTests(m) }

// newFederation returns a stopped federation in a new directory, once no other test uses the subnet.
func newFederation(t *testing.T) (federation *simtest.Federation, root string) {
	simtest.AcquireSlot(t)
	simtest.WaitUntil(t, func() error {
		lock, err := net.Listen("unix", "@fedstore-test-subnet-"+subnet)
		if err == nil {
			t.Cleanup(func() { _ = lock.Close() })
		}
		return err
	})
	root = t.TempDir()
	federation = &simtest.Federation{
		Federation:  &sim.Federation{Directory: filepath.Join(root, "sim"), Executable: simtest.GetExecutable(), Attached: true, Subnet: subnet},
		PublishRoot: filepath.Join(root, "data"),
	}
	require.NoError(t, os.Mkdir(federation.PublishRoot, 0o700))
	t.Cleanup(func() { _ = federation.Stop(context.Background()) })
	return federation, root
}

func startFederation(t *testing.T, federation *simtest.Federation, topology sim.Topology) {
	ctx, cancel := context.WithTimeout(t.Context(), simtest.Timeout)
	defer cancel()
	require.NoError(t, federation.Start(ctx, topology, federation.PublishRoot))
}

// replaceRoot rewrites the absolute paths in a configuration file, and leaves other files unchanged.
func replaceRoot(name string, data []byte, oldRoot, newRoot string) []byte {
	if strings.HasSuffix(name, ".toml") || strings.HasSuffix(name, "simulation.json") {
		return bytes.ReplaceAll(data, []byte(oldRoot), []byte(newRoot))
	}
	return data
}

func TestCreateArchive(t *testing.T) {
	if *archiveName == "" {
		t.Skip("-create-archive is not set")
	}
	federation, root := newFederation(t)
	topology := sim.NewTopology(5)
	for index := range topology.Sites {
		topology.Sites[index].DiskCount = new(4)
	}
	startFederation(t, federation, topology)
	federation.RunAsUser(t, "site01", "publish", federation.WriteFiles(t, "data", savedFiles), "--name", "data")
	federation.RunAsUser(t, "site01", "protect", "data:")
	federation.RunAsUser(t, "site01", "project", "create", "study")
	federation.RunAsUser(t, "site01", "project", "add", "study", "data:")
	federation.RunAsUser(t, "site01", "grant", "study", sim.GetUser("site02"))
	require.NoError(t, federation.Stop(t.Context()))

	var compressed bytes.Buffer
	compressor := gzip.NewWriter(&compressed)
	archive := tar.NewWriter(compressor)
	files := os.DirFS(federation.Directory)
	require.NoError(t, fs.WalkDir(files, ".", func(name string, entry fs.DirEntry, err error) error {
		header, data := &tar.Header{Name: name, Typeflag: tar.TypeDir, ModTime: time.Now()}, []byte(nil)
		if err != nil || strings.HasPrefix(name, "logs/") || strings.HasPrefix(name, "run/") {
			return err
		}
		if !entry.IsDir() {
			data, err = fs.ReadFile(files, name)
			data = replaceRoot(name, data, root, rootPlaceholder)
			header.Typeflag, header.Size = tar.TypeReg, int64(len(data))
		}
		if err = errors.Join(err, archive.WriteHeader(header)); err == nil {
			_, err = archive.Write(data)
		}
		return err
	}))
	require.NoError(t, errors.Join(archive.Close(), compressor.Close()))
	require.NoFileExists(t, filepath.Join("testdata", *archiveName))
	require.NoError(t, os.WriteFile(filepath.Join("testdata", *archiveName), compressed.Bytes(), 0o644))
}

func extractArchive(t *testing.T, path, directory, root string) {
	compressed, err := os.ReadFile(path)
	require.NoError(t, err)
	decompressor, err := gzip.NewReader(bytes.NewReader(compressed))
	require.NoError(t, err)
	archive := tar.NewReader(decompressor)
	for header, err := archive.Next(); !errors.Is(err, io.EOF); header, err = archive.Next() {
		require.NoError(t, err)
		if time.Until(header.ModTime) > time.Minute {
			t.Skipf("the clock is before %v, so the archive's certificates are not valid yet", header.ModTime)
		}
		target := filepath.Join(directory, header.Name)
		if header.Typeflag == tar.TypeDir {
			require.NoError(t, os.MkdirAll(target, 0o700))
			continue
		}
		data, err := io.ReadAll(archive)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(target, replaceRoot(header.Name, data, rootPlaceholder, root), 0o600))
	}
}

// The originals are not archived, so every byte comes from fragments and key shares.
func TestArchivedFederationsRestoreTheirFiles(t *testing.T) {
	paths, err := filepath.Glob("testdata/*.tar.gz")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			federation, root := newFederation(t)
			extractArchive(t, path, federation.Directory, root)
			startFederation(t, federation, sim.Topology{})
			output := filepath.Join(root, "output")
			federation.RunAsUser(t, "site02", "fetch", "study:", output, "--source", "durable")
			for name, expected := range savedFiles {
				actual, err := os.ReadFile(filepath.Join(output, "data", name))
				require.NoError(t, err)
				require.True(t, bytes.Equal(expected, actual), "%s differs", name)
			}
			federation.RequireExit(t, 3, federation.GetUserProfile("site03"), "ls", "study:")
			federation.RunAsAdmin(t, "site02", "fsck")
			federation.RunAsUser(t, "site02", "publish", federation.WriteFiles(t, "later", savedFiles), "--name", "later")
			federation.RunAsUser(t, "site02", "protect", "later:")
		})
	}
}
