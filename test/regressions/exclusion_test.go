package regressions

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Bug: exclusion_names_archived_file_instead_of_excluded_one.
func TestExclusionNamesOnlyProjectsWithExcludedFiles(t *testing.T) {
	runInVirtualTime(t, newTopology(5), func(f fixture) {
		f.shareFiles(files{"archive/run": "raw", "deleted": "old", "notes": "text", "private/a": "secret", "secret.key": "secret"})
		f.runCommands("archive survey:archive", "project create clean", "project add clean survey:archive survey:deleted")
		f.removePath("archive")
		f.removePath("deleted")
		for _, test := range [][2]string{{"*.key", "/secret.key"}, {"private/", "/private/a"}} {
			message := f.requireExit(0, "publish --name survey --exclude", test[0], f.getPath(""))
			require.Contains(f.t, message, test[1])
			require.NotContains(f.t, message, "clean")
		}
	})
}
