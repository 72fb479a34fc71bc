package operator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/cli/command"
	"github.com/fedstore/fedstore/internal/dev/transporttest"
)

func TestStoreWithOnlyFailedDisksIsEmptied(t *testing.T) {
	federation := transporttest.NewFederation(t, storeSite)
	core := federation.NewServer(principal.Principal{Site: storeSite, Role: principal.RoleCore, Name: "core"})
	pb.RegisterStorageMaintenanceServer(core, &adminCore{stores: []*pb.StorageStore{
		{RemovedDisks: []*pb.StorageDisk{{Id: 1}}},
		{RemovedDisks: []*pb.StorageDisk{{Id: 2}}, Disks: []*pb.StorageDisk{{Id: 4, Failed: true}}},
		{RemovedDisks: []*pb.StorageDisk{{Id: 3}}, Disks: []*pb.StorageDisk{{Id: 5, Failed: true}, {Id: 6}}},
	}})
	core.Start()
	admin := federation.NewProfile(principal.Principal{Site: storeSite, Role: principal.RoleAdmin, Name: "admin"})
	for diskID, expected := range map[uint64]bool{1: true, 2: true, 3: false} {
		actual, err := session{&command.Environment{Timeout: time.Minute}, admin}.findEmptiedStore(t.Context(), diskID)
		require.NoError(t, err)
		require.Equal(t, expected, actual.isFound, "disk %d", diskID)
	}
}
