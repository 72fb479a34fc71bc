package audit

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/mirrorlog/mirrorlogtest"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// vectorDirectory holds what writeHistory produced with the code of 35c7da3. It must never be regenerated.
const vectorDirectory = "testdata/35c7da3"

// writeHistory covers a torn record, a restart, a replaced disk, and each rotation by age. It requires the
// clock of package synctest.
func writeHistory(t *testing.T, directories []string) {
	log := openLog(t, directories)
	require.NoError(t, log.Append(&pb.AuditRecord{
		User: "all fields", Action: "fetch", Name: "study", IsProject: true, Paths: [][]byte{[]byte("a/b"), {0xff}},
		OmittedPathCount: 3, TargetUser: "bob@south", Role: "reader", StripeIds: []uint64{1, 1 << 40}, Site: "north",
	}))
	appendUsers(t, log, "torn")
	log.Close()
	changeSegment(t, directories[0], func(data []byte) []byte { return data[:len(data)-3] })
	changeSegment(t, directories[1], func(data []byte) []byte { return data[:20] })

	time.Sleep(time.Second)
	log = openLog(t, directories)
	appendUsers(t, log, "restarted")
	require.NoError(t, os.RemoveAll(filepath.Join(directories[1], directoryName)))
	appendUsers(t, log, "degraded")
	time.Sleep(time.Minute + time.Second)
	appendUsers(t, log, "mirrored")
	time.Sleep(23 * time.Hour)
	appendUsers(t, log, "same day")
	time.Sleep(2 * time.Hour)
	appendUsers(t, log, "next day")
	log.Close()
	openLog(t, directories)
}

func TestSegmentsEqualThoseOfVersion1(t *testing.T) {
	root, directories := mirrorlogtest.CreateDisks(t, "")
	synctest.Test(t, func(t *testing.T) { writeHistory(t, directories) })
	mirrorlogtest.RequireEqualFiles(t, vectorDirectory, root)
}

func TestSegmentsOfVersion1AreRead(t *testing.T) {
	_, directories := mirrorlogtest.CreateDisks(t, vectorDirectory)
	for _, directory := range directories {
		log := openLog(t, []string{directory})
		appendUsers(t, log, "upgraded")
		requireUsers(t, log, "all fields", "restarted", "degraded", "mirrored", "same day", "next day", "upgraded")
	}
}
