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
