package compaction

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/test/virtual"
)

// The files fill two stripes, whose plans overlap, and seven batches of a release.
func TestManyFilesAreCompactedReleasedAndDeleted(t *testing.T) {
	t.Parallel()
	const fileCount, retentionPeriod = 12_400, 30 * time.Second
	topology := sim.NewTopology(5)
	topology.RetentionPeriod = retentionPeriod.String()
	virtual.Run(t, topology, func(t *testing.T, f *simtest.Federation) {
		files := map[string][]byte{}
		getPath := func(index int) string { return fmt.Sprintf("%03d/%05d", index/100, index) }
		for i := range fileCount {
			files[getPath(i)] = fmt.Append(nil, "content ", i)
		}
		f.RunAsUser(t, "site01", "publish", f.WriteFiles(t, "data", files), "--name", "data")
		f.RunAsUser(t, "site01", "protect", "data:")
		f.RunAsUser(t, "site01", "unprotect", "data:"+getPath(1))
		f.RunAsUser(t, "site01", "unprotect", "data:"+getPath(fileCount-2))
		time.Sleep(retentionPeriod + 10*time.Second)
		require.Contains(t, string(f.RunAsUser(t, "site01", "compact", "data", "--json").Stdout), `"replaced_stripe_count":2`)

		expectedCount := fmt.Sprintf(`"file_count":%d`, fileCount-2)
		require.Contains(t, string(f.RunAsUser(t, "site01", "unprotect", "data:", "--json").Stdout), expectedCount)
		require.Contains(t, string(f.RunAsUser(t, "site01", "unprotect", "data:", "--undo", "--json").Stdout), expectedCount)
		time.Sleep(retentionPeriod + 10*time.Second)
		for _, index := range []int{0, 2, 5000, fileCount - 1} {
			require.Equal(t, files[getPath(index)], f.RunAsUser(t, "site01", "cat", "data:"+getPath(index), "--source", "durable").Stdout)
		}
		f.RunAsAdmin(t, "site01", "fsck")

		f.RunAsUser(t, "site01", "unprotect", "data:")
		time.Sleep(2 * retentionPeriod)
		fragments, err := filepath.Glob(filepath.Join(f.Directory, "sites", "*", "*", "fragments", "*", "*"))
		require.NoError(t, err)
		require.Empty(t, fragments)
		f.RunAsAdmin(t, "site01", "fsck")
	})
}
