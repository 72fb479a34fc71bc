package statedir

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// placeOnSystemDisk makes store find the disks of directories on one device, and each other disk on its own.
func placeOnSystemDisk(store *Store, directories []string) {
	store.ListDevices = func(path string) ([]string, error) {
		for _, directory := range directories {
			if strings.HasPrefix(directory+string(filepath.Separator), path+string(filepath.Separator)) {
				return []string{"system"}, nil
			}
		}
		return []string{path}, nil
	}
}

func TestOneDeviceGetsOneShare(t *testing.T) {
	for name, isUnmounted := range map[string]bool{"empty mount points": true, "existing shares": false} {
		t.Run(name, func(t *testing.T) {
			store, directories := createSealedDisks(t, 4)
			requireShareCount(t, store, 4)
			if isUnmounted {
				unmountDisk(t, directories[0])
				unmountDisk(t, directories[1])
			}
			placeOnSystemDisk(store, directories[:2])
			requireShareCount(t, store, 3)
			_, err := readFromCopies(t, "authority", directories[:2]...)
			require.ErrorIs(t, err, ErrSealed)
			requireAnyTwoYield(t, directories[1:], "authority", secret)

			keyID := store.key.id
			requireShareCount(t, store, 3)
			require.Equal(t, keyID, store.key.id, "unchanged disks keep the key")

			placeOnSystemDisk(store, nil)
			requireShareCount(t, store, 4)
			requireAnyTwoYield(t, directories, "authority", secret)
		})
	}
}

func TestSecretNameNeedsFourDisksWithOneStateDirectory(t *testing.T) {
	for diskCount, expected := range map[int]int{3: 0, 4: 4} {
		_, directories := createSealedDisks(t, diskCount)
		store := NewWithSpares(directories[:1], directories[1:])
		store.SecretName = "authority"
		requireShareCount(t, store, expected)
	}
}
