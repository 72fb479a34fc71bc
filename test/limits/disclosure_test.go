package limits

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"compress/lzw"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/internal/format/content"
)

func TestLimitPartitionedReplicaListsEarlierNamesForAnHour(t *testing.T) {
	const owner, member = "site01", "site03"
	runFederation(t, newTopology(3), func(t *testing.T, f *federation) {
		listProject := func() string { return string(f.RunAsUser(t, member, "ls", "-r", "study:").Stdout) }
		f.shareFiles(owner, "participant-17")
		f.RunAsUser(t, owner, "grant", "study", sim.GetUser(member))
		f.RunAsUser(t, member, "cat", "study:survey/participant-17")
		time.Sleep(2 * time.Second)
		listing := listProject()
		require.Contains(t, listing, "participant-17")

		require.NoError(t, f.AddPartition(sim.Partition{Sites: []string{member}}))
		partitionTime := time.Now()
		f.RunAsUser(t, owner, "revoke", "study", sim.GetUser(member))
		f.WriteFiles(t, "survey", map[string][]byte{"participant-18": {1}})
		f.RunAsUser(t, owner, "project", "update", "study")
		f.requireRefusal(exitUnavailable, member, "cat", "study:survey/participant-17")
		require.Equal(t, listing, listProject())

		// Idle nodes would only use CPU time during the hour.
		f.killTargets(owner, "site02", member+"-agent", member+"-store", member+"-gateway")
		time.Sleep(time.Until(partitionTime.Add(time.Hour - time.Minute)))
		require.Equal(t, listing, listProject())
		time.Sleep(time.Until(partitionTime.Add(time.Hour + time.Second)))
		f.requireRefusal(exitUnavailable, member, "ls", "-r", "study:")

		f.startTargets(owner, "site02", member)
		require.NoError(t, f.HealPartitions())
		require.Equal(t, exitDenied, f.waitUntilAvailable(member, "ls", "-r", "study:").ExitCode)
	})
}

func archiveDirectory(t *testing.T, directory string, newCompressor func(io.Writer) io.WriteCloser) []byte {
	var buffer bytes.Buffer
	compressor := newCompressor(&buffer)
	archive := tar.NewWriter(compressor)
	require.NoError(t, archive.AddFS(os.DirFS(directory)))
	require.NoError(t, archive.Close())
	require.NoError(t, compressor.Close())
	return buffer.Bytes()
}

// LZW stands for every format that the agent does not decode, such as xz, because the standard library writes it.
func TestLimitCredentialInAnUnknownFormatIsServedUntilExcluded(t *testing.T) {
	const site = "site01"
	runFederation(t, newTopology(1), func(t *testing.T, f *federation) {
		profile, err := f.AddUser(t.Context(), site, "ada")
		require.NoError(t, err)
		files := map[string][]byte{
			"known":   archiveDirectory(t, profile, func(w io.Writer) io.WriteCloser { return gzip.NewWriter(w) }),
			"unknown": archiveDirectory(t, profile, func(w io.Writer) io.WriteCloser { return lzw.NewWriter(w, lzw.LSB, 8) }),
		}
		root := f.WriteFiles(t, "lab", files)
		f.WriteFiles(t, "lab", map[string][]byte{"data": {1}})
		f.RunAsUser(t, site, "publish", root, "--name", "lab")
		f.requireRefusal(exitDenied, site, "cat", "lab:known")
		require.Equal(t, files["unknown"], f.RunAsUser(t, site, "cat", "lab:unknown").Stdout)

		f.RunAsUser(t, site, "publish", root, "--name", "lab", "--exclude", "unknown")
		f.requireRefusal(exitDenied, site, "cat", "lab:unknown")
		f.RequireExit(t, 0, profile, "project", "create", "before")
		f.RunAsAdmin(t, site, "user", "revoke-credentials", "ada")
		f.RequireExit(t, exitDenied, profile, "project", "create", "after")
	})
}

func TestLimitBackupConfirmsAGuessOfAWholeFile(t *testing.T) {
	runFederation(t, newTopology(2), func(t *testing.T, f *federation) {
		formatRecord := func(participant, age int) []byte {
			return fmt.Appendf(nil, "participant %d, age %d\n", participant, age)
		}
		files := map[string][]byte{
			"guessable": formatRecord(17, 42), "salted": append(formatRecord(18, 43), simtest.GenerateBytes(1, 16)...),
		}
		f.RunAsUser(t, "site01", "publish", f.WriteFiles(t, "survey", files), "--name", "survey")
		backupPath := filepath.Join(t.TempDir(), "backup")
		f.RunAsAdmin(t, "site02", "core", "backup", backupPath)
		backup, err := os.ReadFile(backupPath)
		require.NoError(t, err)
		require.False(t, bytes.Contains(backup, []byte("participant")), "the backup has a file's content")

		var confirmed [][]byte
		for _, participant := range []int{17, 18} {
			for age := range 100 {
				if hash := content.Sum(formatRecord(participant, age)); bytes.Contains(backup, hash[:]) {
					confirmed = append(confirmed, formatRecord(participant, age))
				}
			}
		}
		require.Equal(t, [][]byte{files["guessable"]}, confirmed)
	})
}
