package fragments

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/internal/format/erasure"
)

// interruptedWriter is a protect job whose agent is stopped at one step of the write protocol.
type interruptedWriter struct {
	site    string
	files   map[string][]byte
	command *exec.Cmd
}

func (f *federation) setPaused(role string, isPaused bool) {
	status, err := f.GetStatus()
	require.NoError(f.t, err)
	for _, site := range status.Sites {
		if name := f.getProcess(site.Name, role).Name; isPaused {
			require.NoError(f.t, f.PauseTarget(f.t.Context(), name))
		} else {
			require.NoError(f.t, f.ResumeTarget(f.t.Context(), name))
		}
	}
}

// waitForNewStripe returns the first stripe after those in known that is in state.
func (f *federation) waitForNewStripe(known []stripe, state string) (found stripe) {
	simtest.WaitUntil(f.t, func() error {
		for _, found = range f.listStripes() {
			if found.State == state && (len(known) == 0 || found.ID > known[len(known)-1].ID) {
				return nil
			}
		}
		return errors.New("no new stripe is " + state)
	})
	return found
}

// waitForFragments waits until isReached accepts the header of every fragment of reserved.
func (f *federation) waitForFragments(reserved stripe, isReached func(*erasure.Header) bool) {
	for _, stored := range reserved.Fragments {
		path := f.getFragmentPath(reserved.ID, stored)
		simtest.WaitUntil(f.t, func() error {
			encoded, _ := os.ReadFile(path)
			header, err := erasure.ParseHeader(encoded)
			if err == nil && !isReached(header) {
				return fmt.Errorf("%s is not at the expected step", path)
			}
			return err
		})
	}
}

// requireCommittedFragments requires a complete file for every fragment that a manifest names. Unlike
// fsck, it starts no correction. It returns the number of reserved stripes, which it skips.
func (f *federation) requireCommittedFragments() (reservedCount int) {
	for _, listed := range f.listStripes() {
		if listed.State != "committed" {
			reservedCount++
			continue
		}
		for _, stored := range listed.Fragments {
			// An expiry may have deleted the stripe since the listing.
			if _, err := readCells(f.getFragmentPath(listed.ID, stored)); err != nil {
				require.NotContains(f.t, f.listStripes(), listed, err)
			}
		}
	}
	return reservedCount
}

// Each step holds the job with a slow link or paused nodes, stops the agent, and then removes the hold.
var protocolSteps = map[string]func(f *federation, startJob func(smallFileCount int), stopAgent func()){
	"reserved": func(f *federation, startJob func(int), stopAgent func()) {
		known := f.listStripes()
		f.setPaused("store", true)
		startJob(0)
		f.waitForNewStripe(known, "reserved")
		stopAgent()
		f.setPaused("store", false)
	},
	"uploading": func(f *federation, startJob func(int), stopAgent func()) {
		known := f.listStripes()
		startJob(0)
		f.waitForFragments(f.waitForNewStripe(known, "reserved"), func(*erasure.Header) bool { return true })
		stopAgent()
	},
	"reassigned": func(f *federation, startJob func(int), stopAgent func()) {
		known := f.listStripes()
		startJob(0)
		reserved := f.waitForNewStripe(known, "reserved")
		f.restartStore(reserved.Fragments[0].Site, func() {
			simtest.WaitUntil(f.t, func() error {
				if slices.ContainsFunc(f.listStripes(), func(listed stripe) bool { return listed.Fragments[0] == reserved.Fragments[0] }) {
					return fmt.Errorf("group 0 of stripe %d has not been reassigned", reserved.ID)
				}
				return nil
			})
			stopAgent()
		})
	},
	"acknowledged": func(f *federation, startJob func(int), stopAgent func()) {
		known := f.listStripes()
		startJob(0)
		reserved := f.waitForNewStripe(known, "reserved")
		f.waitForFragments(reserved, func(*erasure.Header) bool { return true })
		f.setPaused("core", true)
		f.waitForFragments(reserved, (*erasure.Header).IsComplete)
		stopAgent()
		f.setPaused("core", false)
	},
	"partly committed": func(f *federation, startJob func(int), stopAgent func()) {
		known := f.listStripes()
		startJob(8192) // these fill the first stripe
		f.waitForNewStripe(known, "committed")
		stopAgent()
	},
}

func TestInterruptedWritersLeaveNothingBehind(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"killed", "paused", "paused briefly"} {
		t.Run(fault, func(t *testing.T) { testInterruptedWriters(startFederation(t, 7), fault) })
	}
}

func testInterruptedWriters(f *federation, fault string) {
	t := f.t
	f.startBackgroundReads()

	var writers []*interruptedWriter
	for index, step := range []string{"partly committed", "uploading", "acknowledged", "reserved", "reassigned"} {
		writer := &interruptedWriter{site: fmt.Sprintf("site%02d", index+2), files: map[string][]byte{"z": simtest.GenerateBytes(byte(index), 6<<20)}}
		protocolSteps[step](f, func(smallFileCount int) {
			for index := range smallFileCount {
				writer.files[fmt.Sprint(index)] = []byte{byte(index)}
			}
			f.RunAsUser(t, writer.site, "publish", f.WriteFiles(t, writer.site, writer.files), "--name", writer.site)
			require.NoError(t, f.SetLinkRate(writer.site, 25))
			writer.command = f.NewCommand(t.Context(), f.GetUserProfile(writer.site), "protect", writer.site+":", "--timeout", "30s")
			require.NoError(t, writer.command.Start())
		}, func() {
			agent := f.getProcess(writer.site, "agent").Name
			if fault == "killed" {
				require.NoError(t, f.KillTarget(t.Context(), agent))
			} else {
				require.NoError(t, f.PauseTarget(t.Context(), agent))
			}
			require.NoError(t, f.SetLinkRate(writer.site, 1000))
		})
		f.requireCommittedFragments()
		if fault == "paused briefly" {
			require.NoError(t, f.ResumeTarget(t.Context(), f.getProcess(writer.site, "agent").Name))
			require.NoError(t, writer.command.Wait(), step)
			f.requireRestorable(writer.site, writer.site, writer.files)
		} else {
			writers = append(writers, writer)
		}
	}

	// The sessions expire, and only then do the writers continue or restart.
	simtest.WaitUntil(t, func() error {
		if reservedCount := f.requireCommittedFragments(); reservedCount > 0 {
			return fmt.Errorf("%d stripes are reserved", reservedCount)
		}
		return nil
	})
	f.waitUntilConsistent()
	for _, writer := range writers {
		if agent := f.getProcess(writer.site, "agent").Name; fault == "killed" {
			require.NoError(t, f.StartTarget(t.Context(), agent))
		} else {
			require.NoError(t, f.ResumeTarget(t.Context(), agent))
		}
	}
	for _, writer := range writers {
		err := writer.command.Wait()
		f.requireCommittedFragments()
		if err == nil {
			f.requireRestorable(writer.site, writer.site, writer.files)
		}
		f.RunAsUser(t, writer.site, "protect", writer.site+":")
		f.requireRestorable(writer.site, writer.site, writer.files)
	}
	f.waitUntilConsistent()
	var health struct {
		Repair struct {
			RepairedGroupCount int `json:"repaired_group_count"`
		}
	}
	require.NoError(t, f.RunAsAdmin(t, origin, "status", "--json").DecodeJSON(&health))
	require.Zero(t, health.Repair.RepairedGroupCount, "a repair would hide fragments that were missing between two samples")

	fragmentCount := 0
	for _, listed := range f.listStripes() {
		fragmentCount += len(listed.Fragments)
	}
	status, err := f.GetStatus()
	require.NoError(t, err)
	for _, site := range status.Sites {
		for _, disk := range site.Disks {
			paths, err := filepath.Glob(filepath.Join(disk.Path, "fragments", "*", "*"))
			require.NoError(t, err)
			fragmentCount -= len(paths)
		}
	}
	require.Zero(t, fragmentCount, "fragments in manifests minus files on disks")
}
