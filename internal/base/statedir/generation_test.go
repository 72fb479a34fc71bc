package statedir

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestResealingOfStaleDisksKeepsNewerContent(t *testing.T) {
	for _, staleCount := range []int{2, 3} { // Two disks write whole copies, and three another key.
		t.Run(fmt.Sprint(staleCount), func(t *testing.T) {
			store, directories := createSealedDisks(t, 6)
			require.NoError(t, store.Write("signing-key", secret))
			requireShareCount(t, store, 6)
			var stale []string
			for _, directory := range directories[:staleCount] {
				stale = append(stale, copyDirectory(t, directory))
			}
			_, err := store.Seal(true)
			require.NoError(t, err)
			require.NoError(t, store.Write("authority", []byte("newer")))
			require.NoError(t, store.Remove("signing-key"))

			for range 3 {
				_, err = New(stale...).Seal(true)
				require.NoError(t, err)
			}

			all := append(stale, directories[staleCount:]...)
			store = New(all...)
			_, err = store.Repair()
			require.NoError(t, err)
			requireShareCount(t, store, 6)
			requireAnyTwoYield(t, all, "authority", []byte("newer"))
			_, err = store.Read("signing-key")
			require.Error(t, err)
		})
	}
}

func TestEqualGenerationsUnderDifferentKeysConverge(t *testing.T) {
	store, directories := createSealedDisks(t, 6)
	requireShareCount(t, store, 6)
	var all []string
	for _, directory := range directories {
		all = append(all, copyDirectory(t, directory))
	}
	requireShareCount(t, New(all[:3]...), 3)
	requireShareCount(t, New(all[3:]...), 3)

	store = New(all...)
	_, err := store.Repair()
	require.NoError(t, err)
	newest, ids, err := store.findNewest("authority")
	require.NoError(t, err)
	for _, id := range ids {
		require.Equal(t, newest.getID(), id)
	}
	requireShareCount(t, store, 6)
	requireAnyTwoYield(t, all, "authority", secret)
}
