package storage

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// Each later fetch lists the unfinished directories, which the first has finished since the agent's scan.
func TestFetchesAfterAnInterruptedRestoreKeepTheAttributesOfArchivedDirectories(t *testing.T) {
	for name, paths := range map[string][]string{
		"tree":           {"runs", "runs", "runs"},
		"subdirectories": {"runs/2026/deep", "runs/2026/deep", "runs/2025", "runs/2026"},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, newTopology(5), func(t *testing.T, f *fixture) {
				archivedTime, directories := time.Unix(1_577_836_800, 0), []string{"runs", "runs/2025", "runs/2026", "runs/2026/deep"}
				setModes := func(mode os.FileMode) {
					for _, path := range directories {
						_ = os.Chmod(f.getPath(path), mode) // A failed test may leave it absent.
					}
				}
				f.writeFile("runs/2026/deep/large.raw", simtest.GenerateBytes(4, 12<<20))
				for _, path := range directories {
					require.NoError(t, os.Chtimes(f.getPath(path), archivedTime, archivedTime))
				}
				setModes(0o555)
				t.Cleanup(func() { setModes(0o755) })
				f.runAsOwner("archive", "lab:runs")
				setModes(0o755)
				f.removeOriginals("runs")
				f.publishRoot()

				require.NoError(t, f.SetLinkRate(ownerSite, 10))
				ctx, interrupt := context.WithCancel(t.Context())
				go func() {
					defer interrupt()
					for _, err := os.Stat(f.getPath("runs/2026/deep")); err != nil && ctx.Err() == nil; _, err = os.Stat(f.getPath("runs/2026/deep")) {
						time.Sleep(10 * time.Millisecond)
					}
				}()
				_, err := f.RunCommand(ctx, f.GetUserProfile(ownerSite), "fetch", "lab:"+paths[0], f.root)
				require.Error(t, err)
				f.publishRoot()
				for _, path := range paths[1:] {
					f.runAsOwner("fetch", "lab:"+path, f.root)
				}
				for _, path := range directories {
					info, err := os.Stat(f.getPath(path))
					require.NoError(t, err)
					require.Equal(t, os.FileMode(0o555), info.Mode().Perm(), path)
					require.Equal(t, archivedTime, info.ModTime(), path)
				}
			})
		})
	}
}
