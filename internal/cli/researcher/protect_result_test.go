package researcher

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/base/errcode"
)

func TestUnfinishedProtectReportsNoFileAsSaved(t *testing.T) {
	refusal := errcode.New(errcode.Placement, "the quota is exceeded")
	for name, test := range map[string]struct {
		result        client.ProtectResult
		err           error
		expectedCount uint64
	}{
		"refused":                    {client.ProtectResult{FileCount: 2}, refusal, 0},
		"failed after its snapshot":  {client.ProtectResult{FileCount: 2, SnapshotID: 1}, refusal, 2},
		"project":                    {client.ProtectResult{FileCount: 2}, nil, 2},
		"project with a failed file": {client.ProtectResult{FileCount: 2, FailedCount: 1}, refusal, 2},
	} {
		value, text := formatProtectResult(test.result, test.err)
		require.Equal(t, test.expectedCount, value["file_count"], name)
		require.Equal(t, test.expectedCount > 0, strings.HasPrefix(text, "Saved 2 new files"), name)
	}
}
