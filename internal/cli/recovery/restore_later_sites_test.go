package recovery

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/dev/transporttest"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/state/durability"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/durability/recovery"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
)

type manifestServer struct {
	pb.UnimplementedStripeWitnessServer
	manifest *pb.ManifestCopy
}

func (s manifestServer) GetManifestCopy(context.Context, *pb.GetManifestCopyRequest) (*pb.ManifestCopy, error) {
	return s.manifest, nil
}

// compactToLaterSites returns a backup with the sources, and the manifest of their target, whose sites the backup lacks.
func compactToLaterSites(t *testing.T) (backup *kv.Memory, sources []*pb.Stripe, _ *pb.ManifestCopy) {
	state, entry := kv.NewMemory(), kv.LogEntry{Version: version.V3}
	driver := durabilitytest.NewDriver(state, func(command []byte) ([]byte, error) {
		entry.Index, entry.TimeNanos, entry.Command = entry.Index+1, entry.TimeNanos+1e9, command
		return durability.Apply(state, entry)
	})
	require.NoError(t, driver.AddSites(5, 2))
	for _, path := range []string{"a", "b"} {
		hash := content.Sum([]byte(path))
		item := durabilitytest.NewBlobItem(&pb.FileVersion{CollectionId: 1, Path: []byte(path), Hash: hash[:], Size: 10}, 1000)
		source, err := driver.ReserveRecords(1, pb.SessionPurpose_SESSION_PURPOSE_PROJECT, "", item)
		require.NoError(t, err)
		_, err = driver.Execute(durabilitytest.NewCommitCommand(source, []*pb.PackItem{item}))
		require.NoError(t, err)
		sources = append(sources, source)
	}
	require.NoError(t, driver.EndSession(1))
	backup = state.Clone()
	for _, site := range driver.Registry.Sites {
		site.PledgeBytes = 0
	}
	require.NoError(t, driver.AddSites(4, 2))
	switchCount, err := driver.RunCompaction(&pb.PlanCompactionRequest{CollectionId: 1, IsRequested: true})
	require.NoError(t, err)
	require.Equal(t, 1, switchCount)
	table, err := keyspace.LoadSiteTable(state)
	require.NoError(t, err)
	var manifest *pb.ManifestCopy
	require.NoError(t, stripestate.ScanStripes(state, sources[1].Id, func(target *pb.Stripe) (err error) {
		manifest, err = contentstate.GetManifestCopy(state, table, target.Id)
		return err
	}))
	return backup, sources, manifest
}

func TestRestoreTakesATargetAtLaterSitesOnlyForUndecodableSources(t *testing.T) {
	backup, sources, manifest := compactToLaterSites(t)
	target, holder := manifest.Stripe, manifest.Stripe.Groups[0]
	federation := transporttest.NewFederation(t, "site01", holder.Site)
	server := federation.NewServer(principal.Principal{Site: holder.Site, Role: principal.RoleStore, Name: holder.Store})
	pb.RegisterStripeWitnessServer(server, manifestServer{manifest: manifest})
	holder.StoreAddress = server.Target.Address
	server.Start()
	core := federation.NewServer(principal.Principal{Site: "site01", Role: principal.RoleCore, Name: "core"})
	registry := &pb.SiteRegistry{}
	for _, group := range sources[0].Groups {
		registry.Sites = append(registry.Sites, &pb.Site{Name: group.Site})
	}

	for sourceHolderCount, isTargetExpected := range map[int]bool{1: true, 3: false} {
		inventories := storeInventories{}
		for i, group := range sources[0].Groups {
			inventory := &pb.StoredStripes{DiskIds: []uint64{group.Fragments[0].DiskId}}
			if i < sourceHolderCount {
				inventory.StripeIds = []uint64{sources[0].Id, sources[1].Id}
			}
			inventories[getStoreAddress(group)] = inventory
		}
		targetIDs := []uint64{target.Id}
		for _, group := range target.Groups {
			inventories[getStoreAddress(group)] = &pb.StoredStripes{StripeIds: targetIDs, ManifestStripeIds: targetIDs}
		}
		state, entry := backup.Clone(), kv.LogEntry{Version: version.V3, Index: 1 << 40}
		require.NoError(t, recovery.PrepareRestore(state, entry, target.Id-1))
		require.NoError(t, stoppedCore{Runtime: core.Runtime}.
			recoverTargets(t.Context(), state, entry, slices.Concat(sources[0].Groups, target.Groups), inventories, registry))
		recovered, err := stripestate.GetStripe(state, target.Id)
		require.NoError(t, err)
		require.Equal(t, isTargetExpected, recovered != nil, "%d stores have the sources", sourceHolderCount)
	}
}
