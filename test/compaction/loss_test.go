package compaction

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/test/virtual"
)

// destroyOnlyStripe wipes two disks of each of three groups, while the stores cannot repair them.
func (f fixture) destroyOnlyStripe() {
	type stripe struct {
		Fragments []struct {
			Site, Disk   string
			Group, Index int
		}
	}
	stripes := simtest.DecodeLines[stripe](f.T, f.federation.RunAsAdmin(f.T, ownerSite, "stripe", "list", "--json"))
	require.Len(f, stripes, 1)
	for _, stored := range stripes[0].Fragments {
		if stored.Index == 0 {
			require.NoError(f, f.federation.PauseTarget(f.Context(), stored.Site+"-store"))
			defer func() { require.NoError(f, f.federation.ResumeTarget(f.Context(), stored.Site+"-store")) }()
		}
	}
	for _, stored := range stripes[0].Fragments {
		if stored.Group < 3 && stored.Index < 2 {
			require.NoError(f, f.federation.WipeDisk(stored.Site, stored.Disk))
		}
	}
}

// TestLostStripe runs in virtual time, because its fetch must receive the listing within its --timeout of 2 s.
func TestLostStripe(t *testing.T) {
	t.Parallel()
	topology := sim.NewTopology(5)
	topology.RoundTripMS, topology.RetentionPeriod = new(2.0), "1s"
	virtual.Run(t, topology, checkLostStripe)
}

func checkLostStripe(t *testing.T, federation *simtest.Federation) {
	f := fixture{t, federation}
	files := map[string][]byte{
		"empty": {}, "kept": simtest.GenerateBytes(1, 1<<20), "released": simtest.GenerateBytes(2, 4<<20),
	}
	f.protectFiles("lost", files)
	// Without this original, the agent cannot regenerate the stripe.
	require.NoError(t, os.Remove(filepath.Join(f.federation.WriteFiles(t, "lost", nil), "released")))
	f.destroyOnlyStripe()
	simtest.WaitUntil(t, func() error {
		if output := string(f.requireExit(0, "stat", "lost:kept", "--json").Stdout); !strings.Contains(output, "copy_lost") {
			return errors.New(output)
		}
		return nil
	})
	require.Zero(t, f.compactCollection("lost"))

	output := t.TempDir()
	message := string(f.requireExit(4, "fetch", "lost:", output, "--source", "durable", "--timeout", "2s").Stderr)
	require.Contains(t, message, "the durable copy is lost")
	require.NotContains(t, message, "groups")
	require.FileExists(t, filepath.Join(output, "empty"))
	require.Empty(t, f.requireExit(0, "cat", "lost:empty", "--source", "durable").Stdout)
	f.federation.RequireExit(t, 3, f.federation.GetUserProfile(readerSite), "cat", "lost:empty", "--source", "durable")

	f.requireExit(0, "unprotect", "lost:released")
	simtest.WaitUntil(t, func() error {
		result, _ := f.federation.RunCommand(t.Context(), f.federation.GetUserProfile(ownerSite), "compact", "lost")
		require.Contains(t, []int{0, 5}, result.ExitCode, "%s", result.Stderr)
		if !strings.Contains(string(result.Stderr), "protect their originals again") {
			return fmt.Errorf("compact exited with code %d: %s", result.ExitCode, result.Stderr)
		}
		return nil
	})
	require.Contains(t, string(f.requireExit(0, "ls", "-r", "-l", "--versions", "lost:").Stdout), " L")
	f.requireExit(0, "protect", "lost:")
	f.compactCollection("lost")
	delete(files, "released")
	f.requireRestorable(ownerSite, "lost:", files)
}
