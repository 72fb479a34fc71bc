package disks_test

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// flipBit changes the byte that follows the first marker in the file at path.
func flipBit(t *testing.T, path, marker string, mask byte) {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Contains(t, string(data), marker)
	data[bytes.Index(data, []byte(marker))+len(marker)] ^= mask
	require.NoError(t, os.WriteFile(path, data, 0o600))
}

func TestSickDiskCostsOnlyItself(t *testing.T) {
	t.Parallel()
	simtest.AcquireSlot(t)
	f := startFederation(t, 2)
	ctx := t.Context()
	hangFile := func(path string) (restore func() error) {
		restore, err := sim.HangFile(path)
		require.NoError(t, err)
		return restore
	}

	slowContext, endDelays := context.WithCancel(ctx)
	slowPath, delayResult := f.getPath(owner, "disk03"), make(chan error, 1)
	go func() {
		delayResult <- sim.DelayWrites(slowContext, filepath.Join(slowPath, "fedstore-probe"), 3*time.Second)
	}()
	defer endDelays()

	// These two sites start with the fault: a flipped bit in every file, and a disk that never answers.
	require.NoError(t, f.KillTarget(ctx, "site02"))
	flipBit(t, f.getPath("site02", "disk01", labelFileName), `"site":"`, 1)
	stateFiles, _ := filepath.Glob(f.getPath("site02", "disk01", "*", "state", "*"))
	require.NotEmpty(t, stateFiles)
	for _, path := range stateFiles {
		flipBit(t, path, "FSST", 2)
	}
	require.NoError(t, f.StartTarget(ctx, "site02"))
	require.NoError(t, f.KillTarget(ctx, "site03"))
	restoreLabel := hangFile(f.getPath("site03", "disk01", labelFileName))
	restoreKeys := hangFile(f.getPath("site03", "disk01", "store", "state", "credentials"))
	require.NoError(t, f.StartTarget(ctx, "site03"))
	f.waitForStates(t, "site02", "failed", "up", "up", "up")
	f.waitForWarning(t, "disk_failed", f.getPath("site02", "disk01"))

	// These two have idle disks whose labels stay readable, and whose writes fail or block.
	deadPath := f.getPath("site04", "disk02", "fedstore-probe")
	hungPath := f.getPath("site05", "disk02", "fedstore-probe")
	simtest.WaitUntil(t, func() error {
		_ = os.Remove(deadPath) // A probe may create it again.
		return os.Mkdir(deadPath, 0o700)
	})
	restoreProbe := hangFile(hungPath)
	f.waitForStates(t, "site04", "up", "failed", "up", "up")
	f.waitForWarning(t, "disk_failed", filepath.Dir(deadPath))
	f.waitForStates(t, "site05", "up", "failed", "up", "up")
	f.waitForWarning(t, "disk_hung", filepath.Dir(hungPath))
	f.waitForStates(t, "site03", "failed", "up", "up", "up")
	f.waitForWarning(t, "disk_hung", f.getPath("site03", "disk01"))
	f.waitForStates(t, owner, "up", "up", "slow", "up")
	f.waitForWarning(t, "disk_slow", slowPath)
	f.requireRestorable(t)
	f.RunAsUser(t, owner, "publish", f.WriteFiles(t, "later", f.files), "--name", "later")
	f.RunAsUser(t, owner, "protect", "later:")

	endDelays()
	require.NoError(t, errors.Join(<-delayResult, restoreLabel(), restoreKeys(), restoreProbe(), os.Remove(deadPath)))
	for _, site := range []string{owner, "site03", "site04", "site05"} {
		f.waitForStates(t, site, "up", "up", "up", "up")
	}
}
