package upgrade

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/internal/format/erasure"
)

func TestReleasedFragmentsGetTrailersThatPledgesCount(t *testing.T) {
	runForEachRelease(t, compatibleReleases, func(t *testing.T, previous release) {
		simtest.AcquireSlots(t, 5)
		released := previous.getExecutable(t)
		f := startReleasedFederation(t, sim.NewTopology(5), released)
		f.saveJob(t, released, "archive", "site01", "site02", listArchiveSizes())
		f.upgradeStopped(t)
		simtest.WaitUntil(t, func() error {
			paths, err := filepath.Glob(filepath.Join(f.Directory, "sites", "*", "*", "fragments", "*", "*"))
			require.NoError(t, err)
			require.NotEmpty(t, paths)
			fileBytes, usedBytes := 0, 0
			for _, path := range paths {
				encoded, _ := os.ReadFile(path) // A compaction may have deleted it.
				if header, err := erasure.ParseHeader(encoded); err != nil || header.Format != erasure.FragmentFormatWithTrailer {
					return fmt.Errorf("%s has no trailer", path)
				}
				fileBytes += len(encoded)
			}
			for _, site := range simtest.DecodeLines[struct {
				UsedBytes int `json:"used_bytes"`
			}](t, f.RunAsAdmin(t, "site01", "site", "list", "--json")) {
				usedBytes += site.UsedBytes
			}
			if usedBytes != fileBytes {
				return fmt.Errorf("the pledges count %d bytes, expected the files' %d", usedBytes, fileBytes)
			}
			return nil
		})
		f.waitUntilClean(t, "site01")
	})
}
