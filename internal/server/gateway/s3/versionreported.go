package s3

import (
	"sync"

	"github.com/fedstore/fedstore/internal/base/cache"
)

// maxReportedRecordCount bounds a reportedRecords, at about 3 MiB.
const maxReportedRecordCount = 16 << 10

type reportedRecord struct {
	filePrefix string
	record     versionRecord
}

// reportedRecords has records that were durable before a report of the log. Any image that lacks one is detected by that
// report, so repeating the record needs no other. It is safe for concurrent use, and its zero value is empty.
type reportedRecords struct {
	mutex   sync.Mutex
	records *cache.Cache[reportedRecord, bool]
}

func (r *reportedRecords) checkRecord(record reportedRecord) (isReported bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	isReported, _ = r.records.Get(record)
	return isReported
}

func (r *reportedRecords) addRecord(record reportedRecord) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.records == nil {
		r.records = cache.New[reportedRecord, bool](maxReportedRecordCount)
	}
	r.records.Set(record, true)
}
