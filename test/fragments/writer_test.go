package fragments

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/erasure"
	"github.com/fedstore/fedstore/internal/sim/simtest"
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
	for _, fault := range []string{"killed", "paused"} {
		t.Run(fault, func(t *testing.T) { testInterruptedWriters(startFederation(t, 7), fault) })
	}
}

func testInterruptedWriters(f *federation, fault string) {
	t := f.t
	background := map[string][]byte{"file": simtest.GenerateBytes(1, 100_000)}
	f.protectFiles(origin, "background", background)
	f.startReads("background", "file", background["file"])

	var writers []*interruptedWriter
	for index, step := range []string{"partly committed", "uploading", "acknowledged", "reserved"} {
		writer := &interruptedWriter{site: fmt.Sprintf("site%02d", index+2), files: map[string][]byte{"z": simtest.GenerateBytes(byte(index), 6<<20)}}
		writers = append(writers, writer)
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
	}

	// The sessions expire, and only then do the writers continue or restart.
	f.waitUntilConsistent()
	for _, writer := range writers {
		if agent := f.getProcess(writer.site, "agent").Name; fault == "killed" {
			require.NoError(t, f.StartTarget(t.Context(), agent))
		} else {
			require.NoError(t, f.ResumeTarget(t.Context(), agent))
		}
	}
	for _, writer := range writers {
		if writer.command.Wait() == nil {
			f.requireRestorable(writer.site, writer.site, writer.files)
		}
		f.RunAsUser(t, writer.site, "protect", writer.site+":")
		f.requireRestorable(writer.site, writer.site, writer.files)
	}
	f.waitUntilConsistent()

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
