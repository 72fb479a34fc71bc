package fetch

import (
	"errors"

	"github.com/fedstore/fedstore/internal/base/errcode"
)

// findLaterCopies looks up the durable copies of files that had none when they were listed, and whose origin
// has failed. A protect may have saved them since.
func (j *job) findLaterCopies() {
	var failed, retried []*file
	for _, f := range j.files {
		switch code := errcode.Get(f.originErr); {
		case f.isComplete || f.sinkErr != nil || !errors.Is(f.durableErr, errNoDurableCopy):
		case code == errcode.Unavailable:
			retried = append(retried, f)
		case code == errcode.Corrupt || code == errcode.NotFound:
			failed = append(failed, f)
		}
	}
	j.useCurrentCopies(failed)
	// An offline origin fails all its files in every pass, so one of them stands for the others.
	if len(retried) > 0 && j.useCurrentCopies(retried[:1]) {
		j.useCurrentCopies(retried[1:])
	}
}

// useCurrentCopies reports whether one of files has a durable copy, which the next pass then reads.
func (j *job) useCurrentCopies(files []*file) (hasCopy bool) {
	if len(files) == 0 {
		return false
	}
	for i, err := range j.relocateCopies(files) {
		if err == nil {
			files[i].durableErr, hasCopy = nil, true
			files[i].excludeUnstableCopy()
		}
	}
	return hasCopy
}
