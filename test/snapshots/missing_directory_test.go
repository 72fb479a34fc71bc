package snapshots

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"

	"github.com/stretchr/testify/require"
)

func testModeOfMissingDirectory(c *collection) {
	t := c.t
	c.publishFiles("good")
	root, err := os.OpenRoot(c.directory)
	require.NoError(t, err)
	defer root.Close()
	// No user, root included, can index a path of over 8,192 bytes, so the scan of its directory fails.
	name := strings.Repeat("d", 200)
	directory := strings.Repeat(name+"/", 40)
	require.NoError(t, errors.Join(root.MkdirAll(directory+name, 0o755), root.WriteFile(directory+"file", nil, 0o644)))
	c.protectPath(1, "")
	require.NoError(t, errors.Join(root.Remove(directory+name), root.Chmod(directory, 0o700)))
	snapshotID := fmt.Sprint(c.protectPath(0, directory+"file").SnapshotID)

	for path, expectedCode := range map[string]int{directory + "file": 0, "": 5} {
		outputDirectory := t.TempDir()
		c.runCommand(expectedCode, "fetch", c.name+":"+path, outputDirectory, "--snapshot", snapshotID)
		output, err := os.OpenRoot(outputDirectory)
		require.NoError(t, err)
		info, err := output.Stat(directory)
		require.NoError(t, errors.Join(err, output.Close()))
		require.Equal(t, fs.FileMode(0o700), info.Mode().Perm(), "exit code %d", expectedCode)
	}
}
