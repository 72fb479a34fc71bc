package storage

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// startInstrument rewrites a small file five times a second, until the returned function is called.
func (f *fixture) startInstrument() (stopInstrument func()) {
	ctx, cancel := context.WithCancel(f.t.Context())
	var writer sync.WaitGroup
	writer.Go(func() {
		for writeCount := 0; ctx.Err() == nil; writeCount++ {
			if err := os.WriteFile(filepath.Join(f.root, "status.json"), fmt.Append(nil, writeCount), 0o644); err != nil {
				f.t.Error(err)
			}
			time.Sleep(200 * time.Millisecond)
		}
	})
	stopInstrument = func() {
		cancel()
		writer.Wait()
	}
	f.t.Cleanup(stopInstrument)
	return stopInstrument
}

// waitUntilShared waits until the reader's project has a durable copy of path.
func (f *fixture) waitUntilShared(path string) {
	simtest.WaitUntil(f.t, func() error {
		var entry output
		err := f.RunJSON(f.t.Context(), f.GetUserProfile(readerSite), &entry, "stat", "study:lab/"+path)
		if err == nil && !entry.Durable {
			return fmt.Errorf("%q is not durable", path)
		}
		return err
	})
}

func (f *fixture) transferAbandonedName(name, user string, approvingSites ...string) {
	for _, site := range approvingSites {
		if _, err := f.RunCommand(f.t.Context(), f.GetAdminProfile(site), "transfer", name, user); err == nil {
			return
		}
	}
	f.t.Fatalf("the approvals of %q have not transferred %q", approvingSites, name)
}

func TestScheduledAndArchivedDataOutlivesItsSite(t *testing.T) {
	t.Parallel()
	const successorSite, largePath = "site03", "runs/2026/large.raw"
	topology := newTopology(6)
	topology.RetentionPeriod, topology.RepairGracePeriod = "2s", "1s"
	f := newFixture(t, simtest.Start(t, topology))
	f.runAsOwner("project", "create", "study")
	f.runAsOwner("project", "add", "study", "lab:runs")
	f.runAsOwner("grant", "study", sim.GetUser(readerSite))

	// A schedule protects while an instrument writes, and its agent is killed within a file.
	stopInstrument := f.startInstrument()
	f.runAsOwner("protect", "lab:", "--every", "10s", "--update-project", "study", "--limit-mbit", "40")
	f.writeFile(largePath, simtest.GenerateBytes(4, 16<<20))
	simtest.WaitUntil(t, func() error {
		if job := f.queryLines("job", "list")[0]; job.State != "running" || job.DoneBytes < 1<<20 {
			return fmt.Errorf("the job is %s with %d bytes sent", job.State, job.DoneBytes)
		}
		return nil
	})
	require.NoError(t, f.KillTarget(t.Context(), ownerSite+"-agent"))
	require.NoError(t, f.StartTarget(t.Context(), ownerSite+"-agent"))
	f.waitUntilShared(largePath)

	// The old runs are archived and deleted, and no snapshot with their originals remains.
	require.EqualValues(t, 4, f.queryLines("archive", "lab:runs")[0].FileCount)
	f.removeOriginals("runs")
	f.writeFile("runs/2027/d.raw", simtest.GenerateBytes(5, 50_000))
	f.waitUntilShared("runs/2027/d.raw")
	stopInstrument()
	f.runAsOwner("protect", "lab:")
	f.runAsOwner("snapshot", "prune", "lab", "--keep-last", "1")
	simtest.WaitUntil(t, func() error {
		if count := len(f.queryLines("snapshot", "list", "lab", "--all")); count > 1 {
			return fmt.Errorf("%d snapshots remain", count)
		}
		return nil
	})

	// The site is destroyed, and another one continues with the files that are not archived.
	require.NoError(t, f.DestroyTarget(t.Context(), ownerSite))
	simtest.WaitUntil(t, func() error {
		if stdout := string(f.RunAsAdmin(t, successorSite, "site", "list", "--json").Stdout); !strings.Contains(stdout, `"state":"lost"`) {
			return fmt.Errorf("no site is lost: %s", stdout)
		}
		return nil
	})
	successor, newRoot := sim.GetUser(successorSite), filepath.Join(f.PublishRoot, "successor")
	for _, name := range []string{"lab", "study"} {
		f.transferAbandonedName(name, successor, "site02", "site03", "site04", "site05")
	}
	for _, path := range []string{"notes.txt", "runs.txt", "status.json", "runs/2027"} {
		f.RunAsUser(t, successorSite, "fetch", "lab:"+path, newRoot)
	}
	f.RunAsUser(t, successorSite, "publish", newRoot, "--name", "lab", "--move")
	require.Zero(t, f.decodeLines(f.RunAsUser(t, successorSite, "protect", "lab:", "--json"))[0].StoredBytes)
	f.RunAsUser(t, successorSite, "project", "update", "study")

	expected := maps.Clone(f.files)
	maps.DeleteFunc(expected, func(path string, _ []byte) bool { return !strings.HasPrefix(path, "runs/") })
	require.Equal(t, expected, f.fetchFiles(readerSite, "study:"))

	f.RunAsAdmin(t, successorSite, "quota", "set", successor, "20MiB")
	require.NoError(t, os.WriteFile(filepath.Join(newRoot, "new.raw"), simtest.GenerateBytes(6, 1000), 0o644))
	refusal := f.RequireExit(t, 6, f.GetUserProfile(successorSite), "protect", "lab:")
	require.Contains(t, string(refusal.Stderr), successor+" has a quota of 20 MiB")
}
