package client

import (
	"sync"

	"github.com/fedstore/fedstore/internal/base/errcode"
)

// FileFailure names an entry that an operation could not complete.
type FileFailure struct {
	Path string
	Err  error
}

// failureSummary passes the failures of single files to a callback, one at a time, and condenses
// them into one error.
type failureSummary struct {
	// report may be nil.
	report func(FileFailure)

	mutex sync.Mutex
	count uint64
	first FileFailure
	// code is the code that all failures share, or errcode.Other.
	code errcode.Code
}

func (s *failureSummary) addFailure(path []byte, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	failure, code := FileFailure{Path: string(path), Err: err}, errcode.Get(err)
	if s.count++; s.count == 1 {
		s.first, s.code = failure, code
	} else if errcode.GetExitCode(err) != errcode.GetExitCode(s.first.Err) {
		s.code = errcode.Other
	}
	if s.report != nil {
		s.report(failure)
	}
}

// getError returns operationErr, the failure of the operation as a whole, or else the summary.
func (s *failureSummary) getError(operationErr error) error {
	switch {
	case operationErr != nil || s.count == 0:
		return operationErr
	case s.report != nil && s.count == 1:
		return errcode.New(s.code, "1 file failed")
	case s.report != nil:
		return errcode.New(s.code, "%d files failed", s.count)
	default:
		return errcode.New(s.code, "failure 1 of %d: %q: %w", s.count, s.first.Path, s.first.Err)
	}
}
