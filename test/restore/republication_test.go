package restore_test

import (
	"bytes"
	"os"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim/restoretest"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// checkRepublication restores a backup that lacks a file of the saved collection "original", and the
// whole collection "added". It saves both again, in two stripes.
func (f *federation) checkRepublication() {
	backup := f.takeBackup()
	content := simtest.GenerateBytes(200, 1000)
	directory := f.WriteFiles(f.t, "original", map[string][]byte{"new": content})
	runCommand := func(arguments ...string) error {
		return f.RunJSON(f.t.Context(), f.GetUserProfile(owner), &struct{}{}, arguments...)
	}
	require.NoError(f.t, runCommand("publish", directory, "--name", "original"))
	require.NoError(f.t, runCommand("protect", "original:"))
	f.saveCollection("added")

	// Without the directory, the agent cannot publish the lost file again.
	require.NoError(f.t, os.Rename(directory, directory+".moved"))
	f.restoreBackup("site02", backup, restoretest.CauseLaterMetadata)
	// No command has reached the agent since the restore.
	simtest.WaitUntil(f.t, func() error { return runCommand("stat", "added:file") })
	for range 2 {
		simtest.WaitUntil(f.t, func() error {
			err := runCommand("protect", "original:")
			require.Error(f.t, err, "protect succeeded from an index that lacks a published file")
			if strings.Contains(err.Error(), "open directory") {
				return nil
			}
			return err
		})
		require.NoError(f.t, f.KillTarget(f.t.Context(), owner+"-agent"))
		require.NoError(f.t, f.StartTarget(f.t.Context(), owner+"-agent"))
	}
	require.NoError(f.t, os.Rename(directory+".moved", directory))
	simtest.WaitUntil(f.t, func() error { return runCommand("protect", "original:") })
	result, err := f.RunCommand(f.t.Context(), f.GetUserProfile(owner), "cat", "original:new", "--source", "durable")
	require.NoError(f.t, err)
	require.True(f.t, bytes.Equal(content, result.Stdout))
	simtest.WaitUntil(f.t, func() error { return runCommand("protect", "added:") })
	f.waitUntilReadable("added")
}
