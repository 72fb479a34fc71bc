//go:build linux

package agent

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/dev/disktest"
)

func mountTmpfs(t *testing.T, path string) (unmount func()) {
	require.NoError(t, os.MkdirAll(path, 0o755))
	if err := syscall.Mount("none", path, "tmpfs", 0, ""); err != nil {
		disktest.SkipOutsideCI(t, "mounting is not permitted: %v", err)
	}
	t.Cleanup(func() { _ = syscall.Unmount(path, syscall.MNT_DETACH) })
	return func() { require.NoError(t, syscall.Unmount(path, syscall.MNT_DETACH)) }
}

func TestLinkTargetOnAMissingMountFailsTheScan(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	unmount := mountTmpfs(t, filepath.Join(f.root, "objects"))
	f.writeFile("objects/1f3a", []byte("x"))
	f.createLink("results/scan", "../objects/1f3a")
	_, collectionID := f.publishSampleFiles()
	unmount()
	require.ErrorContains(t, f.scanPath(collectionID, "results"), "no longer mounted")
}

func TestPublishOfAnotherRootForgetsTheFormerMounts(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	mountTmpfs(t, f.root)
	f.writeFile("table", []byte("x"))
	f.requirePublish()
	f.root = filepath.Join(f.publishRoot, "archive")
	f.writeFile("table", []byte("x"))
	_, err := f.callPublish(f.alice, f.newRequest())
	require.ErrorContains(t, err, "unpublish it first")
	_, err = pb.NewCatalogClient(f.alice.Core).UnpublishCollection(t.Context(), &pb.ChangeNameRequest{Name: collectionName})
	require.NoError(t, err)
	f.requirePublish()
}

func TestFileOnAMissingMountIsUnavailable(t *testing.T) {
	t.Parallel()
	for _, mountPoint := range []string{"a", "."} {
		f := newFixture(t)
		unmount := mountTmpfs(t, filepath.Join(f.root, mountPoint))
		if mountPoint == "." {
			f.root = filepath.Join(f.root, "beneath")
		}
		f.publishSampleFiles()
		unmount()
		_, err := f.readFile(f.alice, f.listFiles()["a/other"])
		require.Equal(t, errcode.Unavailable, errcode.Get(err), "%s: %v", mountPoint, err)
	}
}

func TestLinkWithAnOverlongComponentFailsNoScan(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.createLink("link", strings.Repeat("x", 300))
	_, collectionID := f.publishSampleFiles()
	require.NoError(t, f.scanPath(collectionID, ""))
}

func TestCancelledScanOfAHungMountBlocksNoOtherPath(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	_, collectionID := f.publishSampleFiles()
	// The mount's server never answers.
	device, err := os.OpenFile("/dev/fuse", os.O_RDWR, 0)
	if err == nil {
		defer device.Close()
		options := fmt.Sprintf("fd=%d,rootmode=40000,user_id=0,group_id=0", device.Fd())
		err = syscall.Mount("remote", f.root+"/a", "fuse", 0, options)
	}
	if err != nil {
		disktest.SkipOutsideCI(t, "FUSE is unavailable: %v", err)
	}
	defer func() { _ = syscall.Unmount(f.root+"/a", syscall.MNT_DETACH) }()
	scanPath := func(path string, timeout time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		request := &pb.ScanRequest{CollectionId: collectionID, Paths: [][]byte{[]byte(path)}}
		_, err := receiveLinks(f.connectScanning(principal.RoleCore, "core").ScanPaths(ctx, request))
		return err
	}
	require.Error(t, scanPath("", 2*time.Second))
	require.NoError(t, scanPath("small", 30*time.Second))
}
