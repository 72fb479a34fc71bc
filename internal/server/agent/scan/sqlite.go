package scan

import (
	"context"
	"errors"
	"io"
	"strings"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
)

// The times of writes do not tell a commit from a pause. SQLite shows its transactions by record locks and by its journal
// (https://sqlite.org/fileformat2.html and walformat.html), which the scan only tests, so that it never blocks a writer.

const (
	sqliteMagic = "SQLite format 3\x00"
	// A writer of the database locks bytes of this range in the database file.
	sqliteLockOffset, sqliteLockSize = 1 << 30, 512
	// In WAL mode, a writer, a checkpoint and a recovery each lock one byte of this range in the -shm file.
	sqliteWALLockOffset, sqliteWALLockSize = 120, 3
)

// isIdleDatabase reports whether path, in the entered directory, is an SQLite database or one of its auxiliary files, and no
// transaction is writing to that database.
func (e *examiner) isIdleDatabase(path string) bool {
	_, name := dataset.SplitPath(path)
	for _, suffix := range []string{"", "-wal", "-shm", "-journal"} {
		if databaseName, hasSuffix := strings.CutSuffix(name, suffix); hasSuffix && databaseName != "" && e.isBetweenTransactions(databaseName) {
			return true
		}
	}
	return false
}

func (e *examiner) isBetweenTransactions(databaseName string) bool {
	checkFile := func(suffix string, check func(dataset.File) bool) bool {
		// An open of anything but a regular file may have side effects.
		if stat, err := e.directory.GetStat(databaseName + suffix); err != nil || stat.Type != pb.EntryType_ENTRY_TYPE_FILE {
			return suffix != "" && dataset.IsAbsent(err)
		}
		file, err := e.directory.OpenFile(databaseName + suffix)
		if err != nil {
			return false
		}
		defer file.Close()
		return check(file)
	}
	return checkFile("", func(database dataset.File) bool {
		header := make([]byte, len(sqliteMagic))
		_, err := database.ReadAt(header, 0)
		return err == nil && string(header) == sqliteMagic && !database.MayHaveWriteLock(sqliteLockOffset, sqliteLockSize)
	}) && checkFile("-shm", func(walIndex dataset.File) bool {
		return !walIndex.MayHaveWriteLock(sqliteWALLockOffset, sqliteWALLockSize)
	}) && checkFile("-journal", func(journal dataset.File) bool {
		// A journal with a header belongs to a writer that has crashed or uses no record locks.
		var firstByte [1]byte
		_, err := journal.ReadAt(firstByte[:], 0)
		return errors.Is(err, io.EOF) || err == nil && firstByte[0] == 0
	})
}

// readIdleDatabase returns the content that descriptor, the file at path, had while isIdleDatabase was true. data is nil if a
// write has interfered, or if the file is too large.
func (e *examiner) readIdleDatabase(
	ctx context.Context, path string, descriptor dataset.File,
) (stat dataset.Stat, data []byte, err error) {
	stat, data, err = e.readWholeFile(ctx, descriptor)
	if data == nil || err == nil && e.isIdleDatabase(path) && e.isStillCurrent(descriptor, stat, data) {
		return stat, data, err
	}
	e.Captures.discardData(data)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return stat, nil, err
}
