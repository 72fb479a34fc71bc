package audit

import (
	"os"
	"path/filepath"
	"testing"
	"time"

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

// While the clock is behind the log, each process counts nanoseconds from a time that the last one has used.
func TestRetractionHidesNoServedReadOfAnotherProcess(t *testing.T) {
	for name, retractingIndex := range map[string]int{"later process": 0, "earlier process": 1} {
		t.Run(name, func(t *testing.T) {
			directories := []string{t.TempDir()}
			var expected []string
			for processIndex := range 2 {
				log := openLog(t, directories)
				log.SetClock(func() int64 { return int64(2-processIndex) * int64(time.Hour) })
				if processIndex == 0 {
					appendUsers(t, log, "first")
					expected = append(expected, "first")
				}
				if processIndex == retractingIndex {
					refused := log.AppendProvisional(&pb.AuditRecord{User: "reader"})
					<-refused.stored
					refused.Retract()
				} else {
					appendUsers(t, log, "reader")
					expected = append(expected, "reader")
				}
				requireUsers(t, log, expected...)
				log.Close()
			}
		})
	}
}
