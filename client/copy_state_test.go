package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// The command line and the console show these fields.
func TestOnlyASavedCopyIsDurable(t *testing.T) {
	for name, test := range map[string]struct {
		listed             *pb.Entry
		isDurable, hasCopy bool
	}{
		"saved":       {&pb.Entry{Durable: true}, true, true},
		"absent":      {&pb.Entry{}, false, false},
		"unverified":  {&pb.Entry{Durable: true, IsUnverified: true}, false, true},
		"unstable":    {&pb.Entry{Durable: true, IsUnstable: true}, false, true},
		"unprotected": {&pb.Entry{DeleteAfterNs: 1}, false, true},
		"pruned":      {&pb.Entry{Durable: true, DeleteAfterNs: 1}, false, true},
		"lost":        {&pb.Entry{Durable: true, IsCopyLost: true}, false, false},
	} {
		entry := toEntry(test.listed)
		require.Equal(t, []bool{test.isDurable, test.hasCopy}, []bool{entry.Durable, entry.HasCopy()}, name)
		require.Equal(t, test.isDurable, (&protectRun{}).checkForeignCopy(entry, nil, ErrOldCore) == nil, name)
	}
}
