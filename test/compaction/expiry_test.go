package compaction

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim/restoretest"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

func TestAutomaticCompaction(t *testing.T) {
	federation := startFederation(t, "2s")
	t.Run("small stripes merge", func(t *testing.T) { testAutomaticMerge(fixture{t, federation}) })
	t.Run("a read follows a large stripe", func(t *testing.T) { testLargeStripe(fixture{t, federation}) })
	t.Run("a released file is gone", func(t *testing.T) { testErasure(fixture{t, federation}) })
}

// waitForReplacement returns the only stripe of listStripeIDs, once that is not among replacedIDs.
func (f fixture) waitForReplacement(listStripeIDs func() []uint64, replacedIDs ...uint64) (stripeID uint64) {
	simtest.WaitUntil(f.T, func() error {
		stripeIDs := listStripeIDs()
		if len(stripeIDs) != 1 || slices.Contains(replacedIDs, stripeIDs[0]) {
			return fmt.Errorf("the disks have the stripes %v", stripeIDs)
		}
		stripeID = stripeIDs[0]
		return nil
	})
	return stripeID
}

func testAutomaticMerge(f fixture) {
	listStripeIDs := f.trackStripes()
	files := f.protectSeparately("small", 16, 1000)
	f.waitForReplacement(listStripeIDs)
	f.requireRestorable(ownerSite, "small:", files)
}

// The stripe is too large for the agent to keep, and the file too large for the reader to read ahead.
func testLargeStripe(f fixture) {
	listStripeIDs, expected := f.trackStripes(), simtest.GenerateBytes(1, 70<<20)
	f.protectFiles("large", map[string][]byte{"kept": expected, "released": {1}})
	originalID := f.waitForReplacement(listStripeIDs)
	ctx, cancel := context.WithTimeout(f.Context(), simtest.Timeout)
	defer cancel()
	read := f.federation.NewCommand(ctx, f.federation.GetUserProfile(ownerSite),
		"cat", "large:kept", "--source", "durable", "--timeout", simtest.Timeout.String())
	output, err := read.StdoutPipe()
	require.NoError(f, err)
	read.Stderr = os.Stderr
	require.NoError(f, read.Start())
	firstByte := make([]byte, 1)
	_, err = io.ReadFull(output, firstByte)
	require.NoError(f, err)

	f.requireExit(0, "unprotect", "large:released")
	f.waitForReplacement(listStripeIDs, originalID)
	rest, err := io.ReadAll(output)
	require.NoError(f, errors.Join(err, read.Wait()))
	require.True(f, bytes.Equal(expected, append(firstByte, rest...)))
	f.requireRestorable(ownerSite, "large:kept", map[string][]byte{"kept": expected})
}

func testErasure(f fixture) {
	const releasedSize = 5000
	listStripeIDs := f.trackStripes()
	kept := map[string][]byte{"a": simtest.GenerateBytes(1, 600<<10), "z": simtest.GenerateBytes(2, 100)}
	f.federation.WriteFiles(f.T, "trial", map[string][]byte{"participant": simtest.GenerateBytes(3, releasedSize)})
	f.protectFiles("trial", kept)
	originalID := f.waitForReplacement(listStripeIDs)
	originalSize, oldBackup := f.getPayloadSize(originalID), filepath.Join(f.TempDir(), "old")
	f.federation.RunAsAdmin(f.T, ownerSite, "core", "backup", oldBackup)

	require.NoError(f, os.Remove(filepath.Join(f.federation.PublishRoot, "trial", "participant")))
	f.requireExit(0, "unprotect", "trial:participant")
	compactedID := f.waitForReplacement(listStripeIDs, originalID)
	require.Less(f, f.getPayloadSize(compactedID), originalSize-releasedSize)
	require.Zero(f, f.getCompactionStatus())
	f.requireRestorable(ownerSite, "trial:a", map[string][]byte{"a": kept["a"]})
	f.waitUntilConsistent()

	// A backup that the compaction has requested and an older one restore what was kept, and nothing that was released.
	pattern := filepath.Join(f.federation.Directory, "sites", "*", "*", "core", "backups", "*.backup")
	requested, err := filepath.Glob(pattern)
	require.NoError(f, err)
	compareNames := func(a, b string) int { return slices.Compare([]byte(filepath.Base(a)), []byte(filepath.Base(b))) }
	newBackup := filepath.Join(f.TempDir(), "new")
	require.NoError(f, os.Link(slices.MaxFunc(requested, compareNames), newBackup))
	for _, backup := range []string{newBackup, oldBackup} {
		// The compaction has deleted a stripe of oldBackup, and its target counts as a later copy.
		causes := map[string][]string{oldBackup: {restoretest.CauseDeletedStripes, restoretest.CauseLaterMetadata}}
		f.restoreBackup(backup, causes[backup])
		for _, expected := range map[string][]string{newBackup: {"trial:z"}, oldBackup: {"trial:z", "small:file0"}}[backup] {
			simtest.WaitUntil(f.T, func() error {
				_, err := f.federation.RunCommand(f.Context(), f.federation.GetUserProfile(ownerSite),
					"cat", expected, "--source", "durable", "--timeout", "10s")
				return err
			})
		}
		if backup == newBackup {
			f.waitUntilConsistent()
		}
	}
	f.requireExit(0, "ls", "trial:participant", "--snapshot", "1")
	result, _ := f.federation.RunCommand(f.Context(), f.federation.GetUserProfile(ownerSite),
		"cat", "trial:participant", "--snapshot", "1", "--source", "durable", "--timeout", "3s")
	require.Contains(f, []int{4, 5}, result.ExitCode, string(result.Stderr))
	require.Empty(f, result.Stdout)
}

func (f fixture) restoreBackup(path string, dataLossCauses []string) {
	topology, err := f.federation.GetTopology()
	require.NoError(f, err)
	getConfigPath := func(site string) string {
		return filepath.Join(f.federation.Directory, "sites", site, "config", "core.toml")
	}
	for _, site := range topology.Sites {
		require.NoError(f, f.federation.KillTarget(f.Context(), site.Name+"-core"))
	}
	for _, site := range topology.Sites {
		f.federation.RunAsAdmin(f.T, site.Name, "core", "reset", "--config", getConfigPath(site.Name))
	}
	restoretest.RestoreBackup(f.T, f.federation,
		restoretest.Request{Site: readerSite, BackupPath: path, IsSourceOnly: true, DataLossCauses: dataLossCauses})
	for _, site := range topology.Sites {
		require.NoError(f, f.federation.StartTarget(f.Context(), site.Name+"-core"))
	}
	restoretest.ConfirmEverything(f.T, f.federation)
}
