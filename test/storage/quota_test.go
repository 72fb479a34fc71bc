package storage

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

var owner = sim.GetUser(ownerSite)

func (f *fixture) sumUsedBytes() (usedBytes uint64) {
	type listedSite struct {
		UsedBytes uint64 `json:"used_bytes"`
	}
	for _, site := range simtest.DecodeLines[listedSite](f.t, f.RunAsAdmin(f.t, ownerSite, "site", "list", "--json")) {
		usedBytes += site.UsedBytes
	}
	return usedBytes
}

func (f *fixture) setQuota(actorSite, name string, size any) output {
	f.t.Helper()
	return f.decodeLines(f.RunAsAdmin(f.t, actorSite, "quota", "set", name, fmt.Sprint(size), "--json"))[0]
}

func TestUserQuotaRefusesOnlyNewContent(t *testing.T) {
	runFixture(t, newTopology(5), func(t *testing.T, f *fixture) {
		f.runAsOwner("protect", "lab:")
		require.Equal(t, []output{{Name: owner, StoredBytes: f.sumUsedBytes()}}, f.queryLines("usage"))
		require.Equal(t, []output{{Name: sim.GetUser(readerSite)}}, f.decodeLines(f.RunAsUser(t, readerSite, "usage", "--json")))
		f.requireOwnerExit(3, "quota", "set", owner, "none")
		f.RequireExit(t, 3, f.GetAdminProfile(readerSite), "quota", "set", owner, "1")
		f.RequireExit(t, 3, f.GetAdminProfile(ownerSite), "quota", "set", "nobody@"+ownerSite, "1")
		f.RequireExit(t, 2, f.GetAdminProfile(ownerSite), "quota", "set", owner, "share")
		require.True(t, f.setQuota(ownerSite, owner, "1KiB").InEffect)

		f.writeFile("copy.raw", f.files["runs/2025/a.raw"])
		f.runAsOwner("protect", "lab:")
		f.runAsOwner("unprotect", "lab:runs/2026")
		time.Sleep(2 * retentionPeriod)
		f.runAsOwner("compact", "lab")
		require.Contains(t, string(f.requireOwnerExit(6, "protect", "lab:").Stderr), "user "+owner+" has a quota of 1.0 KiB")
		f.runAsOwner("verify", "lab:runs/2025")

		f.setQuota(ownerSite, owner, "none")
		f.runAsOwner("protect", "lab:")
		time.Sleep(10 * time.Second)
		require.Equal(t, f.sumUsedBytes(), f.queryLines("usage")[0].StoredBytes)
		f.RunAsAdmin(t, ownerSite, "fsck")
	})
}

func TestLostCopyIsSavedAgainOverTheQuota(t *testing.T) {
	runFixture(t, newTopology(5), func(t *testing.T, f *fixture) {
		f.runAsOwner("protect", "lab:")
		f.setQuota(ownerSite, owner, 0)
		isDamaged := map[string]bool{}
		for _, fragment := range f.listFragments() {
			if !isDamaged[fragment.Site] {
				isDamaged[fragment.Site] = true
				f.corruptFragments(fragment.Site)
			}
		}
		require.NoError(t, f.KillTarget(t.Context(), ownerSite+"-agent")) // Repair must not regenerate the groups.
		_, err := f.RunCommand(t.Context(), f.GetAdminProfile(ownerSite), "fsck")
		require.Error(t, err)
		simtest.WaitUntil(t, func() error {
			if f.queryLines("du", "lab:")[0].DurableFileCount > 0 {
				return fmt.Errorf("the copies are not lost yet")
			}
			return nil
		})
		require.NoError(t, f.StartTarget(t.Context(), ownerSite+"-agent"))
		f.runAsOwner("protect", "lab:")
		f.runAsOwner("verify", "lab:")
	})
}

func TestSiteStoresItsShareUnlessAThresholdAllowsMore(t *testing.T) {
	topology := newTopology(6)
	topology.Sites[0].Pledge = "300KiB"
	runFixture(t, topology, func(t *testing.T, f *fixture) {
		share := f.queryLines("usage", "--by", "site")[0].QuotaBytes
		require.InDelta(t, 300<<10*3/5, *share, 1, "the two largest of six pledges are kept for repair")
		require.Contains(t, string(f.requireOwnerExit(6, "protect", "lab:").Stderr), "site site01 has a quota of")

		pending := f.setQuota(ownerSite, ownerSite, "10MiB")
		require.Equal(t, share, pending.QuotaBytes)
		f.setQuota("site06", ownerSite, "20MiB")
		for count := 2; count <= pending.RequiredCount; count++ {
			require.False(t, pending.InEffect)
			pending.InEffect = f.setQuota(fmt.Sprint("site0", count), ownerSite, "10MiB").InEffect
		}
		require.True(t, pending.InEffect)
		f.runAsOwner("protect", "lab:")
		require.True(t, f.setQuota(ownerSite, ownerSite, "1MiB").InEffect, "a site lowers its own quota alone")

		// A transfer is never refused, and moves the bytes.
		reader, storedBytes := sim.GetUser(readerSite), f.sumUsedBytes()
		f.setQuota(readerSite, reader, 0)
		f.runAsOwner("transfer", "lab", reader)
		require.Equal(t, []output{{Name: reader, StoredBytes: storedBytes, QuotaBytes: new(uint64)}, {Name: owner}},
			f.decodeLines(f.RunAsAdmin(t, "site03", "usage", "--json")))
	})
}

func TestRenamesAreSavedOverTheQuota(t *testing.T) {
	runFixture(t, newTopology(5), func(t *testing.T, f *fixture) {
		require.NoError(t, os.Symlink("notes.txt", filepath.Join(f.root, "latest")))
		f.runAsOwner("protect", "lab:")
		f.setQuota(ownerSite, owner, 0)
		// The first leaves an empty directory, and the second renames that.
		for _, paths := range [][2]string{
			{"runs/2026/c.raw", "c.raw"}, {"runs/2026", "unused"}, {"latest", "newest"}, {"runs", "trials"},
		} {
			require.NoError(t, os.Rename(filepath.Join(f.root, paths[0]), filepath.Join(f.root, paths[1])))
			f.runAsOwner("protect", "lab:")
		}
		require.Equal(t, readFiles(t, f.root), f.fetchFiles(ownerSite, "lab:"))
		f.runAsOwner("verify", "lab:")

		// The entries without content admit the reservation, but not the file between them.
		require.NoError(t, os.Mkdir(filepath.Join(f.root, "a"), 0o755))
		require.NoError(t, os.Mkdir(filepath.Join(f.root, "z"), 0o755))
		f.writeFile("new.raw", simtest.GenerateBytes(7, 1000))
		require.Contains(t, string(f.requireOwnerExit(6, "protect", "lab:").Stderr), "has a quota of 0 B")
		require.Equal(t, []string{"new.raw"}, f.listPaths("find", "lab:", "--unprotected", "--name", "*.raw"))
		f.RunAsAdmin(t, ownerSite, "fsck")
	})
}
