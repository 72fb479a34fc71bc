// Package format tests that this program runs on the stored state and the logs of earlier releases.
// The keys in testdata exist only for these tests.
//
// Each testdata/fixture-*.tar.gz is a stopped federation that a released binary wrote, with every
// kind of stored state and the output that the binary gave for it. v1.tar.gz is a smaller one, older
// than the first release. One core and one agent got SIGTERM, except in a "killed" fixture; all other
// nodes got SIGKILL. Never replace an archive. To add them after a release:
//
//	go test ./test/format -run TestCreateFixture -create-fixture fixture-v4.tar.gz -writer-binary PATH
//	go test ./test/format -run TestCreateFixture -create-fixture fixture-v4-killed.tar.gz -writer-binary PATH -kill-all-nodes
//
// Each testdata/log-vN.zst holds the Raft logs of a federation of version N, and log-vN.digests what
// they produce when applied. A change to Apply that is not tied to a later version alters a digest.
// While version N is unreleased, the first command records its log and the second only rewrites its
// digests. Both refuse a version up to lastReleasedVersion, which each release must raise. A recording
// takes about 7 minutes; -probe-percent 5 gives a quicker one, which must not be released.
//
//	go test ./test/format -run TestRecordLog -record-log -coverpkg ./internal/state/... -timeout 1h
//	go test ./test/format -run TestReplay -update-digests
package format

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"context"
	"errors"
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

// writeArchive stores the directory of a stopped federation, without its logs and process IDs.
func writeArchive(t *testing.T, path string, federation *simtest.Federation, root string) {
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
	require.NoFileExists(t, path)
	require.NoError(t, os.WriteFile(path, compressed.Bytes(), 0o644))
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

// requireFiles requires that directory holds the expected files, by relative path.
func requireFiles(t *testing.T, directory string, expectedFiles map[string][]byte) {
	t.Helper()
	for name, expected := range expectedFiles {
		actual, err := os.ReadFile(filepath.Join(directory, name))
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, actual), "%s differs", name)
	}
}

// The originals are not archived, so every byte comes from fragments and key shares.
func TestFirstArchiveRestoresItsFiles(t *testing.T) {
	federation, root := newFederation(t)
	extractArchive(t, "testdata/v1.tar.gz", federation.Directory, root)
	startFederation(t, federation, sim.Topology{})
	waitForStatus(t, federation, status.isActivated)
	output := filepath.Join(root, "output")
	federation.RunAsUser(t, "site02", "fetch", "study:", output, "--source", "durable")
	requireFiles(t, filepath.Join(output, "data"), savedFiles)
	federation.RequireExit(t, 3, federation.GetUserProfile("site03"), "ls", "study:")
	federation.RunAsAdmin(t, "site02", "fsck")
	federation.RunAsUser(t, "site02", "publish", federation.WriteFiles(t, "later", savedFiles), "--name", "later")
	federation.RunAsUser(t, "site02", "protect", "later:")
}
