package jobs

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

func TestManagerRunsADryRun(t *testing.T) {
	runFixture(t, newSmallFiles(), func(f *fixture) {
		f.runCommand(0, "publish", f.root, "--name", "data", "--exclude", "*.private")
		f.writeFile("raw/patients.private", nil)
		f.writeFile("raw/new", nil)
		f.runCommand(0, "grant", "data", sim.GetUser(otherSite))
		f.runAsManager(3, "protect", "data:", "--dry-run")
		f.runCommand(0, "grant", "data", sim.GetUser(otherSite), "--role", "manager")
		result := f.runAsManager(0, "protect", "data:", "--dry-run")
		require.Contains(f.t, string(result.Stdout), "raw/new")
		require.NotContains(f.t, string(result.Stdout)+string(result.Stderr), "patients")
		f.runAsManager(3, "protect", "data:", "--dry-run", "--region", "valley")
		f.runAsManager(3, "protect", "data:", "--dry-run", "--retain-until", "2200-01-01")
		f.runAsManager(3, "archive", "data:", "--dry-run")
		require.NotContains(f.t, string(f.runCommand(0, "audit", "data").Stdout), "request-protect")
	})
}

func TestUnprotectOfAnAbsentPathFencesNoJob(t *testing.T) {
	runFixture(t, newSmallFiles(), func(f *fixture) {
		f.writeFile("slow", simtest.GenerateBytes(1, 1e6))
		f.runCommand(0, "project", "create", "study")
		f.runCommand(0, "project", "add", "study", "data:")
		jobID := f.startJob("study:", "--detach", "--limit-mbit", "1")
		require.NotContains(f.t, string(f.runCommand(3, "unprotect", "data:typo").Stderr), "leave it out")
		f.runCommand(0, "job", "wait", jobID)

		// The job still has the file open, and the project has its version.
		f.writeFile("deleted", simtest.GenerateBytes(2, 2e6))
		f.runCommand(0, "project", "update", "study")
		jobID = f.startJob("study:", "--detach", "--limit-mbit", "1")
		time.Sleep(2 * time.Second)
		require.NoError(f.t, os.Remove(filepath.Join(f.root, "deleted")))
		f.runCommand(0, "publish", f.root, "--name", "data", "--confirm-deletions")
		f.runCommand(3, "unprotect", "data:deleted")
		require.Equal(f.t, "fenced", f.getJob(jobID).State)
	})
}

func TestProjectJobCoversUnpublishedCollections(t *testing.T) {
	runFixture(t, newSmallFiles(), func(f *fixture) {
		f.runCommand(0, "project", "create", "study")
		for _, name := range []string{"removed", "saved", "unsaved"} {
			f.runCommand(0, "publish", f.WriteFiles(f.t, name, map[string][]byte{"file": []byte(name)}), "--name", name)
		}
		f.runCommand(0, "project", "add", "study", "data:", "removed:", "saved:")
		f.runCommand(0, "project", "remove", "study", "removed:")
		f.runCommand(0, "protect", "saved:")
		f.runCommand(0, "unpublish", "removed")
		f.runCommand(0, "unpublish", "saved")
		f.runCommand(0, "job", "wait", f.startJob("study:", "--detach", "--retain-until", "2200-01-01"))
		require.Contains(f.t, string(f.runCommand(0, "stat", "study:saved/file", "--json").Stdout), "2200-01-01")

		f.runCommand(0, "project", "add", "study", "unsaved:")
		f.runCommand(0, "unpublish", "unsaved")
		f.WriteFiles(f.t, "unsaved", map[string][]byte{"file": []byte("changed")})
		f.runCommand(5, "protect", "study:")
		f.runCommand(5, "job", "wait", f.startJob("study:", "--detach"))
	})
}
