package mirrorfs_test

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/consensus/mirrorfs"
)

func TestEmptyMirrorYieldsToALateMountUntilItIsConfirmed(t *testing.T) {
	for _, order := range []string{"mounted while open", "mounted after Close", "confirmed"} {
		t.Run(order, func(t *testing.T) {
			roots, spares := makeRoots(t), makeRoots(t)
			original := openMirror(t, roots, spares...)
			writeFile(t, original, "file", "original")
			require.NoError(t, errors.Join(original.Check(), original.Close()))
			for _, root := range roots {
				require.NoError(t, os.Rename(root, root+".unmounted"))
			}
			mountDisk := func(root string) {
				require.NoError(t, errors.Join(os.Rename(root, root+".hidden"), os.Rename(root+".unmounted", root)))
			}
			options := makeOptions(roots, spares)
			options.StartsProvisional = true
			empty, err := mirrorfs.Open(options)
			require.NoError(t, err)
			writeFile(t, empty, "file", "new")
			expected := "original"
			if order == "confirmed" {
				require.NoError(t, empty.Confirm())
				expected = "new"
			}
			require.NoError(t, empty.Check())
			if order == "mounted while open" {
				mountDisk(roots[0])
				require.ErrorIs(t, empty.Check(), mirrorfs.ErrSuperseded)
				require.ErrorIs(t, empty.Confirm(), mirrorfs.ErrSuperseded)
				require.NoError(t, empty.Close())
			} else {
				require.NoError(t, empty.Close())
				mountDisk(roots[0])
			}

			reopened, err := mirrorfs.Open(options)
			require.NoError(t, err)
			require.False(t, reopened.IsStale())
			require.NoError(t, errors.Join(reopened.Check(), reopened.Close()))
			requireCopies(t, roots, "file", expected)
		})
	}
}

func TestStaleMirrorYieldsToALateMountUntilItIsConfirmed(t *testing.T) {
	for _, expected := range []string{"current", "hidden"} {
		roots, spares := makeRoots(t), makeRoots(t)
		moveRoots := func(oldSuffix, newSuffix string) {
			for _, root := range roots {
				require.NoError(t, os.Rename(root+oldSuffix, root+newSuffix))
			}
		}
		for _, name := range []string{"hidden", "current"} {
			mirror := openMirror(t, roots, spares...)
			writeFile(t, mirror, "file", name)
			require.NoError(t, errors.Join(mirror.Check(), mirror.Close()))
			moveRoots("", name)
		}
		moveRoots("hidden", "")
		options := makeOptions(roots, spares)
		options.StartsProvisional = true
		stale, err := mirrorfs.Open(options)
		require.NoError(t, err)
		require.True(t, stale.IsStale())
		if expected == "hidden" {
			require.NoError(t, stale.Confirm())
		}
		require.NoError(t, stale.Check())
		require.NoError(t, errors.Join(os.Rename(roots[0], roots[0]+"hidden"), os.Rename(roots[0]+"current", roots[0])))
		require.Equal(t, expected == "current", errors.Is(stale.Check(), mirrorfs.ErrSuperseded))
		require.NoError(t, stale.Close())

		reopened, err := mirrorfs.Open(options)
		require.NoError(t, err)
		require.False(t, reopened.IsStale())
		require.NoError(t, errors.Join(reopened.Check(), reopened.Close()))
		requireCopies(t, roots, "file", expected)
	}
}
