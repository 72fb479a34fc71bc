package web

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/test/virtual"
)

// decodeArchive maps each file to its content, each symbolic link to "-> TARGET", and each directory to "".
func decodeArchive(t *testing.T, download reply) map[string]string {
	t.Helper()
	require.Equal(t, http.StatusOK, download.status, "%.2000s", download.body)
	require.NoError(t, download.readErr)
	framed, err := gzip.NewReader(bytes.NewReader(download.body))
	require.NoError(t, err)
	entries, archive := map[string]string{}, tar.NewReader(framed)
	for header, err := archive.Next(); err != io.EOF; header, err = archive.Next() {
		require.NoError(t, err)
		require.NotContains(t, entries, header.Name)
		content, err := io.ReadAll(archive)
		require.NoError(t, err)
		if entries[header.Name] = string(content); header.Typeflag == tar.TypeSymlink {
			entries[header.Name] = "-> " + header.Linkname
		}
	}
	_, err = io.Copy(io.Discard, framed)
	require.NoError(t, err)
	return entries
}

func TestArchiveHasOneWholeVersion(t *testing.T) {
	t.Parallel()
	virtual.Run(t, sim.NewTopology(5), func(t *testing.T, federation *simtest.Federation) {
		files := map[string][]byte{"run/large": simtest.GenerateBytes(1, 9<<20), "run/empty": nil, "run/\xff\n": {1}, "run/é": {2}, "run2": {3}}
		for i := range 1100 {
			files[fmt.Sprintf("run/many/%04d", i)] = simtest.GenerateBytes(byte(i), i)
		}
		root := federation.WriteFiles(t, "data", files)
		require.NoError(t, os.Symlink("large", filepath.Join(root, "run/link")))
		require.NoError(t, os.Mkdir(filepath.Join(root, "run/directory"), 0o700))
		shareFiles(t, federation, root)
		federation.RunAsUser(t, ownerSite, "protect", "data:")
		federation.RunAsUser(t, ownerSite, "project", "tag", "study", "v1")
		expected := map[string]string{"run/link": "-> large", "run/directory/": "", "run/many/": ""}
		for path, content := range files {
			expected[path] = string(content)
		}
		delete(expected, "run2")
		reader, owner := openConsole(t, federation, federation.GetUserProfile(readerSite)), openConsole(t, federation, federation.GetUserProfile(ownerSite))
		requireArchive := func(session consoleSession, target string) {
			t.Helper()
			actual := decodeArchive(t, session.sendRequest(t, http.MethodGet, target))
			require.Len(t, actual, len(expected))
			for path, content := range expected {
				require.Contains(t, actual, path)
				require.True(t, content == actual[path], path)
			}
		}
		const target = "/archive/study?path=data/run"

		require.Equal(t, "attachment; filename=run.tar.gz", reader.sendRequest(t, http.MethodHead, target).header.Get("Content-Disposition"))
		require.Equal(t, http.StatusBadRequest, reader.sendRequest(t, http.MethodGet, "/archive/study?path=data/run2").status)
		require.Equal(t, http.StatusNotFound, reader.sendRequest(t, http.MethodGet, "/archive/data").status)
		require.NotContains(t, string(federation.RunAsUser(t, ownerSite, "audit", "study").Stdout), "fetch")
		requireArchive(reader, target)
		require.Regexp(t, sim.GetUser(readerSite)+" .*fetch .*data/run", string(federation.RunAsUser(t, ownerSite, "audit", "study").Stdout))
		requireArchive(owner, "/archive/data?path=run")
		require.Equal(t, "\x03", decodeArchive(t, reader.sendRequest(t, http.MethodGet, "/archive/study"))["study/data/run2"])

		require.NoError(t, federation.KillTarget(t.Context(), ownerSite+"-agent"))
		requireArchive(reader, target)

		federation.RunAsUser(t, ownerSite, "project", "freeze", "study")
		federation.RunAsUser(t, ownerSite, "project", "remove", "study", "data/run/many/0007")
		require.Equal(t, http.StatusConflict, reader.sendRequest(t, http.MethodGet, target).status)
		partial := decodeArchive(t, reader.sendRequest(t, http.MethodGet, target+"&incomplete=1"))
		require.Len(t, partial, len(expected)-1)
		require.Contains(t, partial, "run-incomplete/many/0008")
	})
}

func TestFailedArchiveLooksIncomplete(t *testing.T) {
	t.Parallel()
	program := findProgram(t, "tar")
	virtual.Run(t, sim.NewTopology(2), func(t *testing.T, federation *simtest.Federation) {
		// The first file exceeds the connection's buffers, and the gateway does not read the second ahead.
		files := map[string][]byte{"a": simtest.GenerateBytes(1, 40<<20), "z": simtest.GenerateBytes(2, 9<<20)}
		root := federation.WriteFiles(t, "data", files)
		shareFiles(t, federation, root)
		requireFailure := func(site, target string, interfere func()) {
			t.Helper()
			session := openConsole(t, federation, federation.GetUserProfile(site))
			response, err := session.client.Get(session.baseURL + target)
			require.NoError(t, err)
			defer response.Body.Close()
			require.Equal(t, http.StatusOK, response.StatusCode)
			interfere()
			body, err := io.ReadAll(response.Body)
			require.ErrorIs(t, err, io.ErrUnexpectedEOF)
			list := exec.Command(program, "tzf", "-")
			list.Stdin = bytes.NewReader(body)
			require.Error(t, list.Run())
		}
		requireFailure(readerSite, "/archive/study", func() { federation.RunAsUser(t, ownerSite, "revoke", "study", sim.GetUser(readerSite)) })
		requireFailure(ownerSite, "/archive/study", func() { federation.RunAsUser(t, ownerSite, "project", "remove", "study", "data/z") })
		requireFailure(ownerSite, "/archive/data", func() {
			time.Sleep(time.Second)
			federation.WriteFiles(t, "data", map[string][]byte{"z": simtest.GenerateBytes(3, 9<<20)})
		})
	})
}
