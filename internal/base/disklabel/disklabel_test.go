package disklabel

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

var testOwner = Owner{Federation: "production", Site: "north", Node: "store"}

func createBound(t testing.TB) (path string, label Label) {
	path = t.TempDir()
	label, err := Create(path, 1234567, testOwner.Site)
	require.NoError(t, err)
	require.NoError(t, Bind(path, label, testOwner))
	label, err = Read(path)
	require.NoError(t, err)
	require.Equal(t, testOwner, label.Owner)
	return path, label
}

func TestBindingKeepsTheFormatOfThePreviousRelease(t *testing.T) {
	path, label := createBound(t)
	encoded, err := os.ReadFile(filepath.Join(path, FileName))
	require.NoError(t, err)
	require.Equal(t, `{"format_version":1,"id":1234567,"site":"north"}`+"\n", string(encoded))

	require.NoError(t, Upgrade(path, label))
	require.NoFileExists(t, filepath.Join(path, BindingFileName))
	label, err = Read(path)
	require.NoError(t, err)
	require.True(t, label.IsUpgraded() && label.ID == 1234567 && label.Owner == testOwner)
}

func TestFlippedBitNeverGivesAnotherIdentity(t *testing.T) {
	path, expected := createBound(t)
	flipEachBit := func(name string) {
		original, err := os.ReadFile(filepath.Join(path, name))
		require.NoError(t, err)
		for bit := range 8 * len(original) {
			damaged := slices.Clone(original)
			damaged[bit/8] ^= 1 << (bit % 8)
			require.NoError(t, os.WriteFile(filepath.Join(path, name), damaged, 0o600))
			if actual, err := Read(path); err == nil {
				require.Equal(t, expected.ID, actual.ID, "%s", damaged)
				isUnbound := name == BindingFileName && actual.Owner == Owner{Site: testOwner.Site}
				require.True(t, isUnbound || actual.Owner == testOwner, "%s", damaged)
			} else {
				require.Equal(t, FileName, name, "a damaged binding costs nothing: %s", damaged)
			}
		}
		require.NoError(t, os.WriteFile(filepath.Join(path, name), original, 0o600))
	}
	flipEachBit(FileName)
	flipEachBit(BindingFileName)
	require.NoError(t, Upgrade(path, expected))
	flipEachBit(FileName)
}

func FuzzParseLabel(f *testing.F) {
	path, _ := createBound(f)
	for _, name := range []string{FileName, BindingFileName} {
		encoded, err := os.ReadFile(filepath.Join(path, name))
		require.NoError(f, err)
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if label, err := parseLabel("label", encoded); err == nil {
			require.NotZero(t, label.ID)
			require.Equal(t, label.IsBound(), label.IsUpgraded())
		}
	})
}
