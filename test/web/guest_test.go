package web

import (
	"bytes"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

type guestLink struct {
	ID, URL string
	CAFile  string `json:"ca_file"`
	http    *http.Client
}

func createGuest(t *testing.T, f *simtest.Federation, site, tag string) guestLink {
	return createExpiringGuest(t, f, site, tag, 24*time.Hour)
}

func createExpiringGuest(t *testing.T, f *simtest.Federation, site, tag string, lifetime time.Duration) guestLink {
	link := simtest.DecodeLines[guestLink](t, f.RunAsUser(t, site, "guest", "create", "study", "--tag", tag, "--expires", lifetime.String(), "--json"))[0]
	link.http = newHTTPClient(t, link.CAFile)
	return link
}

// getPath takes the names and values of headers in turn.
func (g guestLink) getPath(t *testing.T, path string, headers ...string) reply {
	request, err := http.NewRequest(http.MethodGet, g.URL+path, nil)
	require.NoError(t, err)
	for header := range slices.Chunk(headers, 2) {
		request.Header.Set(header[0], header[1])
	}
	return sendRequest(t, g.http, request)
}

// runWget downloads recursively, with a filter that keeps the request count low.
func (g guestLink) runWget(t *testing.T, filterOption, filterPattern string) (outputDirectory string) {
	outputDirectory = t.TempDir()
	output, err := exec.Command(findProgram(t, "wget"), "--no-config", "--no-proxy", "-q", "-r", "-nH", "--cut-dirs=3", "--ca-certificate", g.CAFile,
		filterOption, filterPattern, "-P", outputDirectory, g.URL).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return outputDirectory
}

func TestGuestReadsOneTagAndLearnsNoOtherName(t *testing.T) {
	t.Parallel()
	files := map[string][]byte{
		"1/2/3/4/5/6/7/deep": []byte("deep"), "<b>?#% ü.txt": []byte("special"), "index.html": []byte("<script>"), "1/2/index.html": []byte("report"), "large": simtest.GenerateBytes(1, 3<<20),
	}
	for i := range 520 {
		files[fmt.Sprintf("many/%03d", i)] = nil
	}
	f := startFederation(t, 5, files)
	f.RunAsUser(t, ownerSite, "protect", "data:")
	f.RunAsUser(t, ownerSite, "project", "describe", "study", "--title", "<i>Soil</i>")
	f.RunAsUser(t, ownerSite, "project", "tag", "study", "v1")
	f.RunAsUser(t, ownerSite, "publish", f.WriteFiles(t, "later", map[string][]byte{"hidden": nil}), "--name", "later")
	f.RunAsUser(t, ownerSite, "project", "add", "study", "later:")
	guest := createGuest(t, f, ownerSite, "v1")

	landing := guest.getPath(t, "")
	require.Contains(t, string(landing.body), "&lt;i&gt;Soil")
	require.Equal(t, "no-referrer", landing.header.Get("Referrer-Policy"))
	require.Equal(t, f.RunAsUser(t, ownerSite, "project", "manifest", "study", "--tag", "v1").Stdout, guest.getPath(t, "/manifest").body)
	part := guest.getPath(t, "/files/data/large", "Range", "bytes=1000000-1999999")
	require.Equal(t, http.StatusPartialContent, part.status)
	require.Equal(t, files["large"][1000000:2000000], part.body)
	require.Equal(t, "special", decodeArchive(t, guest.getPath(t, "/archive"))["study-v1/data/<b>?#% ü.txt"])
	require.Contains(t, string(guest.getPath(t, "/files/data/many").body), "?after=data%2Fmany%2F499")
	require.Equal(t, 20, strings.Count(string(guest.getPath(t, "/files/data/many/?after=data%2Fmany%2F499").body), "<tr><td>"))

	for _, suffix := range []string{"", "/"} {
		t.Run(fmt.Sprint("wget with a final slash: ", suffix != ""), func(t *testing.T) {
			link, secret := guest, path.Base(guest.URL)
			link.URL += suffix
			outputDirectory := link.runWget(t, "--reject-regex", "many/[0-4]")
			for _, path := range []string{"1/2/3/4/5/6/7/deep", "<b>?#% ü.txt", "index.html", "1/2/index.html", "large", "many/519"} {
				actual, err := os.ReadFile(filepath.Join(outputDirectory, "data", path))
				require.NoError(t, err)
				require.True(t, bytes.Equal(files[path], actual), "%s is %.200q", path, actual)
			}
			if suffix == "" { // wget names the first page after the last component of the URL.
				require.NoError(t, os.Remove(filepath.Join(outputDirectory, secret)))
			}
			require.NoError(t, filepath.WalkDir(outputDirectory, func(savedPath string, entry fs.DirEntry, err error) error {
				content, _ := os.ReadFile(savedPath) // A directory has none.
				require.NotContains(t, savedPath+string(content), secret, "%s has the secret", savedPath)
				if name, isData := strings.CutPrefix(savedPath, outputDirectory+"/data/"); isData && !entry.IsDir() {
					require.Contains(t, files, name, "a page was saved among the files")
				}
				return err
			}))
		})
	}

	unknown := guestLink{URL: guest.URL + "x", http: guest.http}.getPath(t, "")
	require.Equal(t, http.StatusNotFound, unknown.status)
	for _, path := range []string{"/files/later/hidden", "/files/later/", "/files/data/absent", "/files/data/../later/hidden", "/archive/later", "/files/data/large/", "/x"} {
		refused := guest.getPath(t, path)
		require.Equal(t, []any{unknown.status, string(unknown.body)}, []any{refused.status, string(refused.body)}, path)
	}
	for _, path := range []string{"", "/all", "/files/data/"} {
		require.NotRegexp(t, `researcher|site0|later`, string(guest.getPath(t, path).body))
	}

	f.RunAsUser(t, ownerSite, "project", "remove", "study", "data/index.html")
	require.Equal(t, http.StatusForbidden, guest.getPath(t, "/files/data/index.html").status)
	refused := guest.getPath(t, "/archive")
	require.Equal(t, http.StatusConflict, refused.status)
	require.Contains(t, string(refused.body), "Download the other files")
	require.NotContains(t, decodeArchive(t, guest.getPath(t, "/archive?incomplete=1")), "study-v1-incomplete/data/index.html")
	require.NoError(t, f.KillTarget(t.Context(), ownerSite+"-agent"))
	require.Equal(t, files["large"], guest.getPath(t, "/files/data/large").body)
	require.Regexp(t, "guest:"+guest.ID+` +fetch +"data/large" \(tag v1\)`, string(f.RunAsUser(t, ownerSite, "audit", "study").Stdout))
	require.NotContains(t, string(f.RunAsUser(t, readerSite, "project", "show", "study").Stdout), guest.ID)

	secret := []byte(path.Base(guest.URL))
	require.NoError(t, filepath.WalkDir(f.Directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			content, _ := os.ReadFile(path) // A node may have deleted it.
			require.False(t, bytes.Contains(content, secret), "%s has the secret", path)
		}
		return nil
	}))
}

func TestWgetReachesEveryPageOfAllFiles(t *testing.T) {
	t.Parallel()
	// A chain of pages would put the files of the fifth beyond wget's depth, and so are these directories.
	const fileCount, directory = 4*5000 + 1, "1/2/3/4/5/6/"
	files, expectedPaths := map[string][]byte{}, []string(nil)
	for i := range fileCount {
		files[fmt.Sprintf("%s%05d", directory, i)] = nil
		expectedPaths = append(expectedPaths, fmt.Sprintf("data/%s%05d", directory, i))
	}
	f := startFederation(t, 3, files)
	f.RunAsUser(t, ownerSite, "project", "tag", "study", "v1", "--allow-unprotected")
	guest := createGuest(t, f, ownerSite, "v1")

	var actualPaths []string
	for pageNumber := 1; pageNumber <= 5; pageNumber++ {
		body := guest.getPath(t, fmt.Sprint("/all?page=", pageNumber)).body
		for _, match := range regexp.MustCompile(`/files/(data/[^"]*)"`).FindAllSubmatch(body, -1) {
			actualPaths = append(actualPaths, string(match[1]))
		}
	}
	require.True(t, slices.Equal(expectedPaths, actualPaths), "the pages link %d files, expected %d", len(actualPaths), fileCount)
	for _, pageNumber := range []string{"0", "6", "-1", "x", "18446744073709551616"} {
		require.Equal(t, http.StatusNotFound, guest.getPath(t, "/all?page="+pageNumber).status, pageNumber)
	}
	outputDirectory := guest.runWget(t, "--accept-regex", "/all|(4999|9999|[05]000)$")
	for _, index := range []int{0, 4999, 5000, 19_999, 20_000} {
		require.FileExists(t, filepath.Join(outputDirectory, expectedPaths[index]))
	}
}
