package upgrade

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"
)

// readTwoKeys extends a collection that the released binary saved under the first key, after the
// activation has generated a second.
func (u *rollingUpgrade) readTwoKeys(t *testing.T) {
	sizeByPath := maps.Clone(smallFiles)
	sizeByPath["later"] = 1000
	extended, err := u.writeJob(u.twoKeyArchive.collection, originSite, readerSite, sizeByPath)
	require.NoError(t, err)
	current := u.newRunner(t.Context(), u.current, originSite)
	released := u.newRunner(t.Context(), u.released, originSite)
	require.NoError(t, extended.publishDirectory(current))
	require.NoError(t, extended.protectCollection(current))
	require.NoError(t, extended.restoreCollection(current))

	require.ErrorContains(t, extended.restoreCollection(released), "upgrade fedstore")
	for _, path := range []string{"large", "later"} {
		result, err := released(0, "cat", "--source", "durable", extended.collection+":"+path)
		require.NoError(t, err)
		require.Len(t, result.Stdout, sizeByPath[path])
	}
}
