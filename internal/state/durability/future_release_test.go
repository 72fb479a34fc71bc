package durability_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability"
)

// An expected failure: see journal/release_keeps_date_of_wrong_clock.md.
func TestReleaseIsDueAfterTheClockIsCorrected(t *testing.T) {
	f, file := newFixture(t, 5, 2), newFile("file", 1)
	_, err := f.SaveFiles(file)
	require.NoError(t, err)
	entry := kv.LogEntry{Index: 1000, TimeNanos: int64(365 * 24 * time.Hour), Version: version.Supported}
	f.Propose = func(command []byte) ([]byte, error) {
		entry.Index, entry.TimeNanos, entry.Command = entry.Index+1, entry.TimeNanos+int64(time.Hour), command
		return durability.Apply(f.state, entry)
	}
	f.updateCopies(pb.CopyAction_COPY_ACTION_RELEASE, file)
	entry.TimeNanos = 0
	f.updateCopies(pb.CopyAction_COPY_ACTION_RELEASE, file)
	f.updateCopies(pb.CopyAction_COPY_ACTION_DELETE, file)
	require.NotNil(t, f.getCopy(file), "the expected failure is absent; update the known issues")
	t.Skipf("expected failure: the copy is due in %s", time.Duration(f.getCopy(file).DeleteAfterNs-entry.TimeNanos))
}
