package jobs

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// applyStep takes "run", which replaces the schedule and awaits its run, or "cp", "cp-p", "mv", "rm" or "edit" with paths.
func (f *fixture) applyStep(step string) {
	words := strings.Fields(step)
	getLocalPath := func(index int) string { return filepath.Join(f.root, words[index]) }
	switch words[0] {
	case "run":
		f.runCommand(0, "job", "wait", f.startJob("data:raw", "--every", "1h", "--update-project", "study"))
	case "cp", "cp-p":
		f.writeFile(words[2], []byte("private"))
		mtime := map[string]time.Time{"cp": time.Unix(2000, 0), "cp-p": time.Unix(1000, 0)}[words[0]]
		require.NoError(f.t, os.Chtimes(getLocalPath(2), time.Time{}, mtime))
	case "mv":
		require.NoError(f.t, os.Rename(getLocalPath(1), getLocalPath(2)))
	case "rm":
		require.NoError(f.t, os.Remove(getLocalPath(1)))
	case "mkdir":
		require.NoError(f.t, os.Mkdir(getLocalPath(1), 0o755))
	case "protect":
		f.runCommand(0, "protect", "data:"+words[1])
	case "update":
		f.runCommand(0, "project", "update", "study")
	case "edit":
		f.writeFile(words[1], []byte("edited"))
	default:
		f.t.Fatalf("step %q is unknown", step)
	}
}

// The schedule saves raw. The project starts with raw/original and outside, which have the same content and mtime if hasTwin.
func TestScheduleTellsARenameFromTheDeletionOfADuplicatedFile(t *testing.T) {
	for name, test := range map[string]struct {
		steps, path       string
		hasTwin, isShared bool
	}{
		"renamed":                           {steps: "run; mv raw/original new", path: "raw/original", isShared: true},
		"renamed twice":                     {steps: "mv raw/original new; run; mv new newer", path: "raw/original", isShared: true},
		"renamed, then deleted":             {steps: "mv raw/original new; run; rm new", path: "raw/original"},
		"renamed beside a duplicate":        {steps: "cp-p raw/original copy; run; mv raw/original new", path: "raw/original", isShared: true},
		"renamed after its duplicate":       {steps: "cp-p raw/original copy; run; rm copy; run; mv raw/original new", path: "raw/original", isShared: true},
		"renamed beside a twin":             {steps: "run; mv raw/original new", path: "raw/original", hasTwin: true, isShared: true},
		"deleted after a twin's rename":     {steps: "mv outside new; run; rm raw/original", path: "raw/original", hasTwin: true},
		"deleted, duplicate of other mtime": {steps: "cp raw/original copy; rm raw/original", path: "raw/original"},
		"deleted, duplicate of equal mtime": {steps: "cp-p raw/original copy; run; rm raw/original", path: "raw/original"},
		"deleted, duplicate renamed":        {steps: "cp-p raw/original copy; run; mv copy new; rm raw/original", path: "raw/original"},
		"deleted, pinned with a duplicate":  {steps: "rm raw/original; run; cp-p - raw/late; cp-p - copy; run; rm raw/late", path: "raw/late"},
		"deleted outside, after an edit":    {steps: "cp-p outside copy; edit outside; run; rm outside", path: "outside", hasTwin: true},

		"deleted, replaced by a directory": {steps: "run; rm outside; mkdir outside; edit outside/new", path: "outside", hasTwin: true},
		"renamed, replaced by a directory": {steps: "run; mv outside new; mkdir outside", path: "outside", hasTwin: true, isShared: true},
		"deleted with a twin's rename":     {steps: "run; mv outside new; rm raw/original", path: "raw/original", hasTwin: true},
		"deleted with a twin's move":       {steps: "run; mv raw/original original; rm outside", path: "outside", hasTwin: true},
		"moved with a twin's deletion":     {steps: "run; mv raw/original original; rm outside", path: "raw/original", hasTwin: true, isShared: true},
		"renamed with a twin":              {steps: "run; mv outside new; mv raw/original other", path: "outside", hasTwin: true, isShared: true},
		"renamed, twin to a saved path":    {steps: "run; mv outside new; mv raw/original raw/other", path: "outside", hasTwin: true, isShared: true},
		"renamed after a twin":             {steps: "mv outside new; run; mv raw/original other", path: "raw/original", hasTwin: true, isShared: true},
		"renamed, duplicate saved":         {steps: "cp-p - copy; run; protect copy; mv raw/original new", path: "raw/original", isShared: true},
		"renamed, duplicate saved later":   {steps: "cp-p - copy; run; mv raw/original new; run; protect copy", path: "raw/original", isShared: true},
		"renamed, duplicate pinned":        {steps: "cp-p - copy; run; update; mv raw/original new", path: "raw/original", isShared: true},
		"renamed and saved, duplicate not": {steps: "cp-p - copy; run; mv raw/original new; protect new", path: "raw/original"},
		"deleted, one duplicate saved":     {steps: "cp-p - copy; cp-p - second; run; protect copy; rm raw/original", path: "raw/original"},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, newSmallFiles(), func(f *fixture) {
				f.applyStep("cp-p - raw/original")
				if test.hasTwin {
					f.applyStep("cp-p - outside")
				}
				f.createSavedProject("data:")
				for step := range strings.SplitSeq(test.steps, "; ") {
					f.applyStep(step)
				}
				for range 3 {
					if f.applyStep("run"); test.isShared {
						require.Equal(f.t, "private", f.readSharedCopy("data/"+test.path))
					} else {
						f.runCommand(3, "stat", "study:data/"+test.path)
					}
				}
			})
		})
	}
}

func TestScheduleRemovesADirectoryThatAFileHasReplaced(t *testing.T) {
	runFixture(t, newSmallFiles(), func(f *fixture) {
		f.applyStep("mkdir docs")
		f.applyStep("mkdir empty")
		f.applyStep("cp-p - docs/protocol")
		f.createSavedProject("data:")
		for _, step := range []string{"rm docs/protocol", "rm docs", "edit docs", "rm empty", "edit empty", "run"} {
			f.applyStep(step)
		}
		f.runCommand(3, "stat", "study:data/docs")
		f.runCommand(3, "stat", "study:data/empty")
		f.runCommand(0, "fetch", "study:", f.t.TempDir())
	})
}

// An expected failure: see docs/known-issues.md.
func TestScheduleRemovesADeletedFileBesideARenamedAndAnUnchangedTwin(t *testing.T) {
	runFixture(t, newSmallFiles(), func(f *fixture) {
		for _, path := range []string{"raw/original", "raw/unchanged", "outside"} {
			f.applyStep("cp-p - " + path)
		}
		f.createSavedProject("data:")
		for _, step := range []string{"run", "mv outside new", "rm raw/original", "run"} {
			f.applyStep(step)
		}
		require.Equal(f.t, "private", f.readSharedCopy("data/raw/original"), "the expected failure is absent; update docs/known-issues.md")
		f.applyStep("protect new")
		f.applyStep("run")
		f.runCommand(3, "stat", "study:data/raw/original")
		f.t.Skip("expected failure: the deleted file stays until the new path of its twin is saved")
	})
}

func TestScheduleKeepsARenamedFileBesideManyTwinsAtSavedPaths(t *testing.T) {
	runFixture(t, newSmallFiles(), func(f *fixture) {
		const twinCount = 20 // An update tells only 16 equal entries apart.
		f.applyStep("cp-p - raw/original")
		for index := range twinCount {
			f.applyStep(fmt.Sprint("cp-p - raw/twin", index))
		}
		f.createSavedProject("data:")
		f.applyStep("run")
		for index := range twinCount {
			f.applyStep(fmt.Sprintf("mv raw/twin%d raw/renamed%d", index, index))
		}
		f.applyStep("mv raw/original new")
		for range 2 {
			f.applyStep("run")
			require.Equal(f.t, "private", f.readSharedCopy("data/raw/original"))
		}
	})
}
