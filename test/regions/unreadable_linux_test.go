package regions

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// An unreadable directory looks the same with and without a new link.
func TestUnreadableRestrictedPathRefusesWiderSaves(t *testing.T) {
	t.Parallel()
	if !simtest.RunWithFileModes(t) {
		return
	}
	f := fixture{t, startFederation(t)}
	directory := f.publishFiles("survey", "n/a")
	f.requireExit(0, "protect", "survey:n", "--region", "north")
	f.setLink(directory, "n/indexed", "../objects/indexed")
	f.publishFiles("survey", "objects/indexed", "objects/unseen")
	require.NoError(t, f.federation.PauseTarget(t.Context(), ownerSite+"-agent"))
	f.setLink(directory, "n/unseen", "../objects/unseen")
	require.NoError(t, os.Chmod(filepath.Join(directory, "n"), 0))
	require.NoError(t, f.federation.ResumeTarget(t.Context(), ownerSite+"-agent"))
	f.deleteStatCache()

	require.Contains(t, f.requireExit(6, "protect", "survey:objects"), `cannot read "n"`)
	require.Contains(t, f.requireExit(6, "protect", "survey:objects/unseen"), `cannot read "n"`)
	require.NoError(t, os.Chmod(filepath.Join(directory, "n"), 0o755))
	f.requireRegion("north", "survey:objects/indexed")
	f.requireRegion("", "survey:objects/unseen")

	f.requireExit(0, "protect", "survey:objects")
	f.requireStoredInRegion("north", "survey", "objects/unseen", []byte("survey:objects/unseen"))
}

func TestUnreadablePathBehindRestrictedLinkRefusesWiderSaves(t *testing.T) {
	t.Parallel()
	if !simtest.RunWithFileModes(t) {
		return
	}
	f := fixture{t, startFederation(t)}
	for _, testCase := range []struct{ name, linkText, unreadablePath, renamedPath string }{
		{"chain", "../staging/deep/current", "staging/deep", ""},
		{"beneath", "../staging", "staging/deep", ""},
		{"renamed", "../staging/deep/current", "m", "m"},
	} {
		name := testCase.name
		directory := f.publishFiles(name, "n/a")
		f.requireExit(0, "protect", name+":n", "--region", "north")
		f.publishFiles(name, "scans/target", "staging/deep/other")
		require.NoError(t, f.federation.PauseTarget(t.Context(), ownerSite+"-agent"))
		f.setLink(directory, "staging/deep/current", "../../scans/target")
		f.setLink(directory, "n/link", testCase.linkText)
		if testCase.renamedPath != "" {
			f.renamePath(directory, "n", testCase.renamedPath)
		}
		require.NoError(t, os.Chmod(filepath.Join(directory, testCase.unreadablePath), 0))
		require.NoError(t, f.federation.ResumeTarget(t.Context(), ownerSite+"-agent"))

		require.Error(t, f.federation.RunJSON(t.Context(), f.federation.GetUserProfile(ownerSite), &struct{}{}, "protect", name+":"))
		require.Contains(t, f.requireExit(6, "protect", name+":scans"), `cannot read "`+testCase.unreadablePath)
		f.requireRegion("", name+":scans/target")
		require.NoError(t, os.Chmod(filepath.Join(directory, testCase.unreadablePath), 0o755))
		f.requireExit(0, "protect", name+":")
		f.requireRegion("north", name+":scans/target")
	}
}
