package reconcile

import (
	"context"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/disklabel"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/erasure"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/server/store/disk"
	"github.com/fedstore/fedstore/internal/server/store/fragment"
)

// listedGroups has the group of each stripe ID from 1.
type listedGroups struct {
	pb.RepairClient
	groups []*pb.StoreGroup
}

func (l listedGroups) ListStoreGroups(
	_ context.Context, request *pb.ListStoreGroupsRequest, _ ...grpc.CallOption,
) (*pb.ListStoreGroupsResponse, error) {
	rest := l.groups[request.StartAfter:]
	return &pb.ListStoreGroupsResponse{Groups: rest[:min(len(rest), 2048)]}, nil
}

type countingFileSystem struct {
	disk.OSFileSystem
	statCount atomic.Int64
}

func (f *countingFileSystem) Stat(path string) (fs.FileInfo, error) {
	f.statCount.Add(1)
	return f.OSFileSystem.Stat(path)
}

// BenchmarkReconciliation is the pass after a restart, on two disks of 50,000 known files.
func BenchmarkReconciliation(b *testing.B) {
	const stripeCount = 50_000
	owner, files, logger := disklabel.Owner{Federation: "test", Site: "site01", Node: "store"}, &countingFileSystem{}, slog.New(slog.DiscardHandler)
	paths, group := []string{b.TempDir(), b.TempDir()}, &pb.Group{}
	for _, path := range paths {
		diskID, err := disk.AssignDisk(path, owner, nil)
		require.NoError(b, err)
		require.NoError(b, os.Mkdir(filepath.Join(path, disk.FragmentDirectoryName, "0"), disk.DirectoryMode))
		group.Fragments = append(group.Fragments, &pb.Fragment{DiskId: diskID})
	}
	layout, core := &pb.Layout{DataGroupCount: 2, DataFragmentCount: 1}, listedGroups{}
	geometry, err := erasure.NewGeometry(layout, 1)
	require.NoError(b, err)
	for stripeID := uint64(1); stripeID <= stripeCount; stripeID++ {
		core.groups = append(core.groups, &pb.StoreGroup{Stripe: &pb.Stripe{Id: stripeID, Layout: layout, PayloadSize: 1}, Group: group})
		for fragmentIndex, path := range paths {
			header := erasure.Header{
				Format: erasure.FragmentFormatWithoutTrailer, StripeID: stripeID, FragmentIndex: fragmentIndex, Geometry: geometry,
				Hash: [32]byte{1}, Checksums: []uint32{0},
			}
			content := make([]byte, geometry.GetBodySize())
			copy(content, header.Encode())
			require.NoError(b, os.WriteFile(filepath.Join(path, disk.FragmentDirectoryName, "0", fmt.Sprint(stripeID)), content, disk.FileMode))
		}
	}
	disks := disk.NewSet(files, owner, true, logger)
	require.NoError(b, disks.OpenDisks(paths))
	reconciler := NewReconciler(disks, &fragment.ViewSource{Trust: identity.NewTrust(nil), Repair: core}, nil, logger)
	_, err = reconciler.ReconcileDisks(b.Context())
	require.NoError(b, err)
	files.statCount.Store(0)
	for b.Loop() {
		_, err := reconciler.ReconcileDisks(b.Context())
		require.NoError(b, err)
	}
	b.ReportMetric(float64(files.statCount.Load())/float64(b.N*len(paths)), "stats/disk")
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(paths)*stripeCount), "ns/file")
}
