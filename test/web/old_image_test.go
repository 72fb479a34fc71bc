package web

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

func getSite(t *testing.T, federation *simtest.Federation, site string) (found sim.SiteStatus) {
	status, err := federation.GetStatus()
	require.NoError(t, err)
	for _, listed := range status.Sites {
		if listed.Name == site {
			found = listed
		}
	}
	return found
}

func TestSiteOnAnOldImageKnowsThatItsLogsLackRecords(t *testing.T) {
	t.Parallel()
	const target = "/study/data/file"
	federation := startFederation(t, 3, map[string][]byte{"file": []byte("first version")})
	keysBeforeImage, imageRoot := newS3Client(t, federation, readerSite), t.TempDir()
	restartSite := func(changeDisk func(sim.Disk, string) error) {
		require.NoError(t, federation.KillTarget(t.Context(), readerSite))
		for _, disk := range getSite(t, federation, readerSite).Disks {
			require.NoError(t, changeDisk(disk, filepath.Join(imageRoot, disk.ID)))
		}
		require.NoError(t, federation.StartTarget(t.Context(), readerSite))
	}
	countSegments := func() int {
		paths, _ := filepath.Glob(filepath.Join(federation.Directory, "sites", readerSite, "*", "core", "audit", "*"))
		return len(paths)
	}
	restartSite(sim.Disk.SaveImage)
	keysAfterImage := newS3Client(t, federation, readerSite)
	oldKeys := []*s3Client{keysBeforeImage, keysAfterImage}
	require.Zero(t, countSegments())
	simtest.WaitUntil(t, func() error {
		for _, keys := range oldKeys {
			require.Equal(t, "first", string(keys.sendRequest(t, http.MethodGet, target, "Range", "bytes=0-4").body))
		}
		federation.RunAsUser(t, readerSite, "cat", "study:data/file")
		if countSegments() == 0 {
			return os.ErrNotExist // Other cores have authorized the reads.
		}
		return nil
	})
	runAudit := func() (exitCode int) {
		simtest.WaitUntil(t, func() error {
			result, err := federation.RunCommand(t.Context(), federation.GetUserProfile(ownerSite), "audit", "study")
			if exitCode = result.ExitCode; exitCode == 4 {
				return err
			}
			return nil
		})
		return exitCode
	}
	require.Zero(t, runAudit())

	restartSite(sim.Disk.RevertToImage)
	federation.WriteFiles(t, "data", map[string][]byte{"file": []byte("other content")})
	federation.RunAsUser(t, ownerSite, "project", "update", "study")
	newKeys := newS3Client(t, federation, readerSite)
	for range 2 {
		for _, keys := range oldKeys {
			actual := keys.sendRequest(t, http.MethodGet, target, "Range", "bytes=5-")
			assert.Equal(t, http.StatusPreconditionFailed, actual.status)
			assert.Equal(t, "other content", string(keys.sendRequest(t, http.MethodGet, target).body))
		}
		assert.Equal(t, "content", string(newKeys.sendRequest(t, http.MethodGet, target, "Range", "bytes=6-").body))
		require.Equal(t, 5, runAudit())
		restartSite(func(sim.Disk, string) error { return nil })
		newS3Client(t, federation, readerSite) // It waits for the gateway.
	}
}
