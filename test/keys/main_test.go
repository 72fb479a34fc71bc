// Package keys tests the secrecy and the resharing of the federation key on real processes.
package keys

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/statedir"
	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/internal/network/profile"
)

const origin = "site01"

func TestMain(m *testing.M) { simtest.RunTests(m) }

// federation has protected files as collection "data". Project "study" holds only "small", so a
// fetch through it uses a file capsule, and one through "data" uses the pack capsule.
type federation struct {
	*simtest.Federation
	t     *testing.T
	files map[string][]byte
	owner *profile.Profile
}

func startFederation(t *testing.T, topology sim.Topology) *federation {
	f := &federation{Federation: simtest.Start(t, topology), t: t, files: map[string][]byte{
		"small": simtest.GenerateBytes(1, 5000), "large": simtest.GenerateBytes(2, 700_000), "empty": {},
	}}
	f.RunAsUser(t, origin, "publish", f.WriteFiles(t, "data", f.files), "--name", "data")
	f.RunAsUser(t, origin, "protect", "data:")
	f.RunAsUser(t, origin, "project", "create", "study")
	f.RunAsUser(t, origin, "project", "add", "study", "data:small")
	var err error
	f.owner, err = profile.Open(f.GetUserProfile(origin))
	require.NoError(t, err)
	t.Cleanup(func() { f.owner.Close() })
	return f
}

func (f *federation) requireRestore() {
	f.t.Helper()
	for target, path := range map[string]string{"study:data/small": "small", "data:large": "large"} {
		require.Equal(f.t, f.files[path], f.RunAsUser(f.t, origin, "cat", "--source", "durable", target).Stdout, target)
	}
}

// waitForEpoch returns an epoch of the first key after previous that is held by exactly sites, once each
// of them has the share of that epoch, and no other of that key, on disk.
func (f *federation) waitForEpoch(previous *pb.KeyEpoch, sites ...string) (epoch *pb.KeyEpoch) {
	f.t.Helper()
	simtest.WaitUntil(f.t, func() (err error) {
		ctx, cancel := context.WithTimeout(f.t.Context(), simtest.Timeout)
		defer cancel()
		if epoch, err = pb.NewKeysClient(f.owner.Core).GetKeyEpoch(ctx, new(pb.KeyEpochRequest)); err != nil {
			return err
		}
		if epoch.GetEpoch() <= previous.GetEpoch() ||
			!slices.EqualFunc(epoch.GetHolders(), sites, func(holder *pb.KeyHolderInfo, site string) bool { return holder.GetSite() == site }) {
			return fmt.Errorf("epoch %d has holders %v, expected %q after epoch %d", epoch.GetEpoch(), epoch.GetHolders(), sites, previous.GetEpoch())
		}
		for _, site := range sites {
			if err := f.checkStoredEpochs(site, epoch.GetEpoch()); err != nil {
				return err
			}
		}
		return nil
	})
	if previous != nil {
		require.Equal(f.t, previous.GetPublicKey(), epoch.GetPublicKey())
		require.GreaterOrEqual(f.t, epoch.GetThreshold(), previous.GetThreshold())
	}
	return epoch
}

// checkStoredEpochs returns an error unless site has at least two copies of its share file, and
// each holds exactly the expected epochs of the first key.
func (f *federation) checkStoredEpochs(site string, expected ...uint64) error {
	paths := f.getSharePaths(site)
	if len(paths) < 2 {
		return fmt.Errorf("%s has share files %q, expected at least 2", site, paths)
	}
	for _, path := range paths {
		shares, err := f.readShares(site, path)
		if err != nil {
			return err
		}
		shares = slices.DeleteFunc(shares,
			func(share *pb.StoredKeyShare) bool { return share.GetEpoch().GetKeyId() != 0 })
		if !slices.EqualFunc(shares, expected, func(share *pb.StoredKeyShare, epoch uint64) bool { return share.GetEpoch().GetEpoch() == epoch }) {
			return fmt.Errorf("%s has %d shares, expected those of epochs %v", path, len(shares), expected)
		}
	}
	return nil
}

// getSharePaths returns the copies of site's share file, on all its disks.
func (f *federation) getSharePaths(site string) []string {
	paths, err := filepath.Glob(filepath.Join(f.Directory, "sites", site, "*", "gateway", "state", "key-shares"))
	require.NoError(f.t, err)
	return paths
}

// readShares opens a copy of the share file at path, with the shares of the sealing key of all its site's disks.
func (f *federation) readShares(site, path string) ([]*pb.StoredKeyShare, error) {
	root := f.t.TempDir()
	defer os.RemoveAll(root)
	var directories []string
	for i, other := range f.getSharePaths(site) {
		directories = append(directories, filepath.Join(root, fmt.Sprint(i)))
		sources, _ := filepath.Glob(filepath.Join(filepath.Dir(other), ".share-*"))
		if other == path {
			sources = append(sources, path)
		}
		state := filepath.Join(directories[i], "state")
		require.NoError(f.t, os.MkdirAll(state, 0o700))
		for _, source := range sources {
			data, err := os.ReadFile(source)
			if err != nil {
				return nil, err
			}
			require.NoError(f.t, os.WriteFile(filepath.Join(state, filepath.Base(source)), data, 0o600))
		}
	}
	data, err := statedir.New(directories...).Read(filepath.Base(path))
	if err != nil {
		return nil, err
	}
	file := new(pb.StoredKeyShares)
	err = proto.Unmarshal(data, file)
	return file.GetShares(), err
}

// visitFiles calls visit for each regular file under root that still exists when it is read.
func visitFiles(t *testing.T, root string, visit func(path string, data []byte)) {
	require.NoError(t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			var data []byte
			if data, err = os.ReadFile(path); err == nil {
				visit(path, data)
			}
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	}))
}

func getSites(numbers ...int) (sites []string) {
	for _, number := range numbers {
		sites = append(sites, fmt.Sprintf("site%02d", number))
	}
	return sites
}
