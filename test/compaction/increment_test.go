package compaction

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/restoretest"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/internal/server/core/backup"
	"github.com/fedstore/fedstore/test/virtual"
)

// The files of "large" make a backup big enough to get increments.
func TestBackupOfACompactionHasOnlyTheChangesAndRestoresThem(t *testing.T) {
	t.Parallel()
	virtual.Run(t, sim.NewTopology(5), func(t *testing.T, f *simtest.Federation) {
		largeFiles := map[string][]byte{}
		for i := range 14_000 {
			largeFiles[fmt.Sprintf("%03d/%05d", i/100, i)] = fmt.Append(nil, "content ", i)
		}
		f.RunAsUser(t, "site01", "publish", f.WriteFiles(t, "large", largeFiles), "--name", "large")
		f.RunAsUser(t, "site01", "protect", "large:")
		compactCollection := func(name string) {
			f.RunAsUser(t, "site01", "publish", f.WriteFiles(t, name, map[string][]byte{"a": []byte(name), "b": []byte("b")}), "--name", name)
			f.RunAsUser(t, "site01", "protect", name+":a")
			f.RunAsUser(t, "site01", "protect", name+":b")
			require.Contains(t, string(f.RunAsUser(t, "site01", "compact", name, "--json").Stdout), `"replaced_stripe_count":2`)
			time.Sleep(5 * time.Second) // Three sites suffice for the command.
		}
		getOnlyBackup := func(site, suffix string) (path string, sizeBytes int64) {
			paths, err := filepath.Glob(filepath.Join(f.Directory, "sites", site, "*", "core", "backups", "*"+suffix))
			require.NoError(t, err)
			require.Len(t, paths, 1)
			info, err := os.Stat(paths[0])
			require.NoError(t, err)
			return paths[0], info.Size()
		}
		names := []string{"first", "second", "third"}
		compactCollection(names[0])
		compactCollection(names[1])
		// A core whose base is gone takes a full backup, and removes the useless increment.
		lostPath, _ := getOnlyBackup("site03", ".backup")
		require.NoError(t, os.Remove(lostPath))
		// So does one whose base is damaged.
		damagedPath, _ := getOnlyBackup("site04", ".backup")
		require.NoError(t, sim.FlipBit(damagedPath, 0.5))
		compactCollection(names[2])
		replacementPath, _ := getOnlyBackup("site03", "")
		require.Equal(t, ".backup", filepath.Ext(replacementPath))
		require.NoError(t, os.Remove(damagedPath))
		replacementPath, _ = getOnlyBackup("site04", "")
		_, err := backup.ReadSummary(replacementPath)
		require.NoError(t, err)

		basePath, baseBytes := getOnlyBackup("site02", ".backup")
		incrementPath, incrementBytes := getOnlyBackup("site02", ".increment")
		require.Less(t, incrementBytes, baseBytes/10)

		getConfigPath := func(site string) string { return filepath.Join(f.Directory, "sites", site, "config", "core.toml") }
		sites := strings.Fields("site01 site02 site03 site04 site05")
		for _, site := range sites {
			require.NoError(t, f.KillTarget(t.Context(), site+"-core"))
			f.RunAsAdmin(t, site, "core", "reset", "--config", getConfigPath(site))
		}
		require.NoError(t, os.Rename(basePath, basePath+".moved"))
		result, err := f.RunCommand(t.Context(), f.GetAdminProfile("site02"), "core", "restore", incrementPath, "--config", getConfigPath("site02"))
		require.Error(t, err)
		require.Contains(t, string(result.Stderr), "is an increment, and needs the backup")
		require.NoError(t, os.Rename(basePath+".moved", basePath))

		restoretest.RestoreBackup(t, f, restoretest.Request{
			Site: "site02", BackupPath: incrementPath, IsSourceOnly: true, DataLossCauses: []string{restoretest.CauseLaterMetadata},
		})
		for _, site := range sites {
			require.NoError(t, f.StartTarget(t.Context(), site+"-core"))
		}
		restoretest.ConfirmEverything(t, f)
		for _, name := range names {
			require.Equal(t, name, string(f.RunAsUser(t, "site01", "cat", name+":a", "--source", "durable").Stdout))
		}
		require.Equal(t, largeFiles["139/13999"], f.RunAsUser(t, "site01", "cat", "large:139/13999", "--source", "durable").Stdout)
		f.RunAsAdmin(t, "site01", "fsck")

		// The restore may have taken an older source, so a backup of the new history does not supersede the increment.
		compactCollection("fourth")
		require.FileExists(t, incrementPath)
	})
}
