package s3

import (
	"sync"

	"github.com/fedstore/fedstore/internal/base/cache"
)

// maxWitnessedRecordCount bounds a witnessedRecords, at about 3 MiB.
const maxWitnessedRecordCount = 16 << 10

type witnessedRecord struct {
	filePrefix string
	record     versionRecord
}

// witnessedRecords has records that were durable before a report of the log. Any image that lacks one is detected by that
// report, so repeating the record needs no other. It is safe for concurrent use, and its zero value is empty.
type witnessedRecords struct {
	mutex   sync.Mutex
	records *cache.Cache[witnessedRecord, bool]
}

func (w *witnessedRecords) checkRecord(record witnessedRecord) (isWitnessed bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	isWitnessed, _ = w.records.Get(record)
	return isWitnessed
}

func (w *witnessedRecords) addRecord(record witnessedRecord) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.records == nil {
		w.records = cache.New[witnessedRecord, bool](maxWitnessedRecordCount)
	}
	w.records.Set(record, true)
}
