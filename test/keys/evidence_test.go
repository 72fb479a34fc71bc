package keys

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/internal/format/pack"
	"github.com/fedstore/fedstore/internal/format/threshold"
)

type warning struct{ Kind, Message string }

type status struct {
	KeyHolders []string `json:"key_holders"`
	Keys       []struct {
		LowestThreshold int `json:"lowest_threshold"`
		StoredBytes     int `json:"stored_bytes"`
	}
	Stripes struct {
		Total    int
		ByMargin []int `json:"by_margin"`
	}
	Warnings []warning
}

func (f *federation) getStatus() status { return f.waitForStatus(func(status) bool { return true }) }

func (f *federation) waitForStatus(isExpected func(status) bool) (actual status) {
	f.t.Helper()
	simtest.WaitUntil(f.t, func() error {
		actual = status{}
		err := f.RunJSON(f.t.Context(), f.GetAdminProfile(origin), &actual, "status")
		if err == nil && !isExpected(actual) {
			err = fmt.Errorf("unexpected status %+v", actual)
		}
		return err
	})
	return actual
}

func (f *federation) waitForWarning(kind, text string) {
	f.t.Helper()
	f.waitForStatus(func(s status) bool {
		return slices.ContainsFunc(s.Warnings,
			func(w warning) bool { return w.Kind == kind && strings.Contains(w.Message, text) })
	})
}

// protectFile adds the file name to the collection, and returns the result of protect.
func (f *federation) protectFile(name string, options ...string) sim.CommandResult {
	f.files[name] = simtest.GenerateBytes(byte(10+len(f.files)), 300_000)
	f.RunAsUser(f.t, origin, "publish", f.WriteFiles(f.t, "data", map[string][]byte{name: f.files[name]}), "--name",
		"data")
	result, _ := f.RunCommand(f.t.Context(), f.GetUserProfile(origin), append(options, "protect", "data:"+name)...)
	return result
}

// requireFetch restores the whole collection in one fetch.
func (f *federation) requireFetch() {
	f.t.Helper()
	directory := filepath.Join(f.t.TempDir(), "data")
	f.RunAsUser(f.t, origin, "fetch", "--source", "durable", "data:", directory)
	for name, expected := range f.files {
		actual, err := os.ReadFile(filepath.Join(directory, name))
		require.NoError(f.t, err)
		require.True(f.t, bytes.Equal(expected, actual), name)
	}
}

// isSealedUnder reports whether the seed of the first stripe of path is wrapped under the key of epoch.
func (f *federation) isSealedUnder(epoch *pb.KeyEpoch, path string) bool {
	ctx, cancel := context.WithTimeout(f.t.Context(), simtest.Timeout)
	defer cancel()
	pages, err := pb.NewCatalogClient(f.owner.Core).ResolveFetch(ctx,
		&pb.ResolveFetchRequest{Name: "data", Path: []byte(path)})
	require.NoError(f.t, err)
	page, err := pages.Recv()
	require.NoError(f.t, err)
	sharing, err := threshold.ParseSharing(epoch)
	require.NoError(f.t, err)
	stripe := page.GetStripes()[0]
	capsule := threshold.LabelledCapsule{Capsule: stripe.GetPackCapsule(),
		Label: pack.AppendPackLabel(nil, stripe.GetId())}
	return sharing.VerifyCapsules([]threshold.LabelledCapsule{capsule})[0] != nil
}

// replaceShareFiles restarts the gateway of each site with its data in every copy of its share file.
func (f *federation) replaceShareFiles(dataBySite map[string][]byte) {
	for site, data := range dataBySite {
		f.killGateways([]string{site})
		for _, path := range f.getSharePaths(site) {
			require.NoError(f.t, os.WriteFile(path, data, 0o600))
		}
	}
	for site := range dataBySite {
		require.NoError(f.t, f.StartTarget(f.t.Context(), site+"-gateway"))
	}
}

func TestOnlyProvedSharesCount(t *testing.T) {
	t.Parallel()
	f := startFederation(t, sim.NewTopology(6))
	sites := getSites(1, 2, 3, 4, 5, 6)
	epoch := f.waitForEpoch(nil, sites...)
	runCase := func(name string, run func(t *testing.T)) {
		t.Run(name, func(caseT *testing.T) {
			f.t = caseT
			run(caseT)
		})
	}

	runCase("dead gateways", func(t *testing.T) {
		f.killGateways(getSites(4, 5, 6))
		defer func() {
			for _, site := range getSites(4, 5, 6) {
				require.NoError(t, f.StartTarget(t.Context(), site+"-gateway"))
			}
		}()
		result := f.protectFile("later", "--timeout", "25s")
		require.Equal(t, 4, result.ExitCode, "protect with 3 of 6 holders: %s%s", result.Stdout, result.Stderr)
		actual := f.waitForStatus(func(s status) bool { return slices.Equal(s.KeyHolders, getSites(1, 2, 3)) })
		require.Equal(t, []int{0, actual.Stripes.Total, 0}, actual.Stripes.ByMargin)
		f.waitForWarning("key_margin_low", "needs 4 of its 6 holders")
		result, _ = f.RunCommand(t.Context(), f.GetAdminProfile(origin), "fsck")
		require.NotZero(t, result.ExitCode)
		require.Contains(t, string(result.Stdout)+string(result.Stderr), "needs 4 of its 6 holders")
	})

	oldFiles := map[string][]byte{}
	runCase("superseded share is overwritten", func(t *testing.T) {
		for _, site := range sites[:5] {
			var err error
			oldFiles[site], err = os.ReadFile(f.getSharePaths(site)[0])
			require.NoError(t, err)
		}
		// The link keeps the blocks of the file visible after it has been replaced.
		link := filepath.Join(f.Directory, "old-shares")
		require.NoError(t, os.Link(f.getSharePaths(origin)[0], link))
		f.replaceShareFiles(map[string][]byte{"site06": nil})
		epoch = f.waitForEpoch(epoch, sites...)
		blocks, err := os.ReadFile(link)
		require.NoError(t, err)
		require.Empty(t, bytes.Trim(blocks, "\x00"), "the replaced share file was not overwritten")
	})

	runCase("five of six holders are rolled back", func(*testing.T) {
		f.replaceShareFiles(oldFiles)
		f.requireRestore()
		f.waitForEpoch(epoch, sites...)
		f.killGateways(getSites(2, 3, 4, 5))
		f.requireRestore()
	})
}
