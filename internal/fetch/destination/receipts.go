package destination

import (
	"bufio"
	"encoding/binary"
	"io"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/format/content"
)

const (
	receiptSize = 8
	// A receipt expires after maxReceiptAge, because it then says little about the present state of its copy.
	maxReceiptAge = 7 * 24 * time.Hour
	// A record whose upper half is timeRecordTag has the Unix time of the following receipts, which it precedes by
	// timeRecordInterval at most.
	timeRecordTag      = 0x74696d65
	timeRecordInterval = time.Hour
	// minReceiptWeight is the least that a block counts, in bytes, towards the next write of receipts.
	minReceiptWeight = 1 << 10
)

// receiptLog is a temporary file in the output directory, with one fingerprint for each block that an unfinished
// fetch has written. It ignores errors, because a lost receipt costs only the transfer of its block.
type receiptLog struct {
	name string
	// earlier is from the interrupted fetches, in ascending order.
	earlier []uint64

	mutex sync.Mutex
	// file is nil until the first write. isDisabled is set if another fetch has the file, or a write has failed.
	file                   *os.File
	isDisabled, isRetained bool
	pending                []byte
	pendingWeight          int
	lastTimeRecord         time.Time
}

// LoadReceipts reads the receipts that the interrupted fetches with queryID have left. It precedes NewTree.
func (r *Root) LoadReceipts(queryID uint64) {
	l := &r.receipts
	l.name = formatTemporaryName(0, queryID, partialSuffix)
	file, err := r.top.openName(l.name, os.O_RDWR)
	if err != nil {
		return
	}
	if l.isDisabled = tryLock(file, exclusiveLock) == lockBusy; l.isDisabled {
		defer file.Close()
	} else {
		l.file = file
	}
	info, err := file.Stat()
	if err != nil {
		return
	}
	reader, record, recordCount := bufio.NewReader(file), make([]byte, receiptSize), int64(0)
	isExpired := time.Since(info.ModTime()) > maxReceiptAge
	for _, err = io.ReadFull(reader, record); err == nil; _, err = io.ReadFull(reader, record) {
		if recordCount++; binary.BigEndian.Uint32(record) == timeRecordTag {
			writeTime := time.Unix(int64(binary.BigEndian.Uint32(record[4:])), 0)
			isExpired = max(time.Since(writeTime), time.Since(info.ModTime())) > maxReceiptAge
		} else if !isExpired {
			l.earlier = append(l.earlier, binary.BigEndian.Uint64(record))
		}
	}
	slices.Sort(l.earlier)
	if len(l.earlier) == 0 && !l.isDisabled && file.Truncate(0) == nil {
		recordCount = 0 // A write renews the mtime, which dates the receipts that precede the first time record.
	}
	_, _ = file.Seek(recordCount*receiptSize, io.SeekStart) // The next write replaces a torn record.
}

// HasReceipt reports whether an interrupted fetch has passed fingerprint to AddReceipt.
func (r *Root) HasReceipt(fingerprint uint64) bool {
	_, isFound := slices.BinarySearch(r.receipts.earlier, fingerprint)
	return isFound
}

// AddReceipt records fingerprint for a written block of size bytes. It requires LoadReceipts.
func (t *Tree) AddReceipt(fingerprint uint64, size int) {
	l := &t.receipts
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if time.Since(l.lastTimeRecord) > timeRecordInterval {
		l.lastTimeRecord = time.Now()
		l.pending = binary.BigEndian.AppendUint64(l.pending, timeRecordTag<<32|uint64(uint32(l.lastTimeRecord.Unix())))
	}
	l.pending = binary.BigEndian.AppendUint64(l.pending, fingerprint)
	if l.pendingWeight += max(size, minReceiptWeight); l.pendingWeight >= content.BlockSize {
		t.flushReceipts()
	}
}

// RetainReceipts keeps the receipts for the next fetch, although the listing is finished.
func (t *Tree) RetainReceipts() {
	t.receipts.mutex.Lock()
	defer t.receipts.mutex.Unlock()
	t.receipts.isRetained = true
}

// flushReceipts requires t.receipts.mutex.
func (t *Tree) flushReceipts() {
	l := &t.receipts
	if len(l.pending) > 0 && !l.isDisabled {
		l.isDisabled = t.topNode.withOpen(openExisting, func(top *openDirectory) (err error) {
			if l.file == nil {
				if l.file, err = top.root.OpenFile(l.name, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600); err != nil {
					return err
				}
				tryLock(l.file, exclusiveLock)
			}
			_, err = l.file.Write(l.pending)
			return err
		}) != nil
	}
	l.pending, l.pendingWeight = l.pending[:0], 0
}

// endReceipts removes the receipts if isFinished is set and they are not retained, and otherwise writes them.
func (t *Tree) endReceipts(isFinished bool) {
	l := &t.receipts
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !isFinished || l.isRetained {
		t.flushReceipts()
		return
	}
	if l.file != nil {
		_ = l.file.Close()
		_ = t.topNode.withOpen(openExisting, func(top *openDirectory) error { return top.root.Remove(l.name) })
	}
	l.file, l.pending, l.pendingWeight, l.lastTimeRecord = nil, nil, 0, time.Time{}
}
