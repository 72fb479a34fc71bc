package audit

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
)

func TestProvisionalRecordIsListedOnlyOnceItIsConfirmed(t *testing.T) {
	directories := []string{t.TempDir(), t.TempDir()}
	log := openLog(t, directories)
	confirmed := log.AppendProvisional(&pb.AuditRecord{User: "confirmed"})
	retracted := log.AppendProvisional(&pb.AuditRecord{User: "retracted"})
	appendUsers(t, log, "plain")
	requireUsers(t, log, "plain")

	require.NoError(t, confirmed.Confirm())
	retracted.Retract()
	requireUsers(t, log, "confirmed", "plain")
	require.Empty(t, log.hidden.isRetractionSaved)

	log.Close()
	require.NoError(t, os.RemoveAll(filepath.Join(directories[0], retractionDirectory)))
	requireUsers(t, openLog(t, directories), "confirmed", "plain")
}

func TestScanOmitsARecordThatIsRetractedWhileItRuns(t *testing.T) {
	log := openLog(t, []string{t.TempDir()})
	appendUsers(t, log, "first")
	retracted := log.AppendProvisional(&pb.AuditRecord{User: "retracted"})
	appendUsers(t, log, "last")
	var actual []string
	require.NoError(t, log.Scan(0, func(record *pb.AuditRecord) error {
		if actual = append(actual, record.User); len(actual) == 1 {
			retracted.Retract()
		}
		return nil
	}))
	require.Equal(t, []string{"first", "last"}, actual)
	require.Empty(t, log.hidden.isRetractionSaved)
}

func TestProvisionalRecordFailsWithoutADisk(t *testing.T) {
	log := openLog(t, []string{filepath.Join(t.TempDir(), "absent", "mount")})
	require.ErrorContains(t, log.AppendProvisional(&pb.AuditRecord{User: "reader"}).Confirm(), "no disk works")
}
