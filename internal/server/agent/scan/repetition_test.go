//go:build linux

package scan

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/server/agent/dataset"
)

func TestPathThatMovesDuringAScanIsFound(t *testing.T) {
	for _, name := range []string{"file", "directory/file"} {
		f := newFixture(t)
		f.writeFile("incoming-"+name, 1, 1)
		// The scan reports this directory after it has listed the root, and before it examines the other entries.
		require.NoError(t, os.Mkdir(f.getPath(".snapshot"), 0o755))
		job := Job{ReportOmission: func(string, dataset.OmissionKind) {
			_ = os.Rename(f.getPath("incoming-file"), f.getPath("done-file"))
			_ = os.Rename(f.getPath("incoming-directory"), f.getPath("done-directory"))
		}}
		repetitionCount := 0

		err := RepeatScan(&job, func() error {
			defer func() { job.Counts = f.counts }()
			return f.runScan(job)
		}, func() { repetitionCount++ })

		require.NoError(t, err)
		require.Contains(t, f.index, "done-"+name)
		require.Equal(t, 1, repetitionCount)
	}
}
