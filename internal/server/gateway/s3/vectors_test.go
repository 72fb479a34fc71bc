package s3

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/base/mirrorlog/mirrorlogtest"
	"github.com/fedstore/fedstore/internal/network/identity"
)

// vectorDirectory holds what writeHistory produced with the code of 35c7da3. It must never be regenerated.
const vectorDirectory = "testdata/35c7da3"

var vectorKey = accessKey{id: "key", expiry: time.Date(2200, 1, 2, 3, 0, 0, 0, time.UTC)}

func recordForVectorKey(t *testing.T, directories []string, files ...client.Entry) bool {
	hasOtherVersion, err := NewVersionLog(directories, &identity.Clock{}).recordVersions(vectorKey, "bucket", files...)
	require.NoError(t, err)
	return hasOtherVersion
}

// writeHistory covers a torn record, a replaced disk, a repeated record and a second version.
func writeHistory(t *testing.T, directories []string) {
	recordForVectorKey(t, directories, client.Entry{Path: "torn", Hash: "old"})
	require.NoError(t, os.Truncate(listLogFiles(t, directories[0])[0], digestSize-1))
	recordForVectorKey(t, directories, client.Entry{Path: "one disk", Hash: "old"})
	require.NoError(t, os.RemoveAll(filepath.Join(directories[1], versionLogDirectory)))
	for _, hash := range []string{"old", "new"} {
		files := []client.Entry{{Path: "torn", Hash: "old"}, {Path: "changed", Hash: hash}}
		recordForVectorKey(t, directories, files...)
	}
}

func TestVersionFilesEqualThoseOfVersion1(t *testing.T) {
	root, directories := mirrorlogtest.CreateDisks(t, "")
	writeHistory(t, directories)
	mirrorlogtest.RequireEqualFiles(t, vectorDirectory, root)
}

func TestVersionFilesOfVersion1AreRead(t *testing.T) {
	_, directories := mirrorlogtest.CreateDisks(t, vectorDirectory)
	require.False(t, recordForVectorKey(t, directories, client.Entry{Path: "torn", Hash: "old"}))
	require.True(t, recordForVectorKey(t, directories, client.Entry{Path: "changed", Hash: "old"}))
	for _, path := range []string{"torn", "one disk"} {
		require.True(t, recordForVectorKey(t, directories, client.Entry{Path: path, Hash: "new"}), path)
	}
}
