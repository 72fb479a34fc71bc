package federation

import (
	"cmp"
	"context"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/statedir"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/server/node"
)

const (
	admissionRecordName = "admitted-sites"
	// admissionRecordTimeout keeps a hung disk from delaying the core.
	admissionRecordTimeout = 2 * time.Second
)

// admissionRecord keeps the registry of the last admission outside the metadata disks: on the system
// disk, and on every spare. A core that was once the only voter, and whose metadata goes back to that
// time, then still knows the other sites, and waits for them instead of serving alone.
type admissionRecord struct {
	runtime *node.Runtime
	// peerIDs are the other sites that were not lost in the last registry.
	peerIDs []uint32
}

// visitCopies calls visit concurrently with each copy whose disk is mounted.
func (a *admissionRecord) visitCopies(visit func(parent string, store *statedir.Store)) {
	config, federationID := a.runtime.Config, a.runtime.Trust.GetRegistry().GetFederationId()
	spares := config.ListCurrentSpares()
	parents := slices.Clone(spares)
	if config.Path != "" {
		// A systemd unit names a writable directory, and protects that of the configuration.
		parents = append(parents, cmp.Or(os.Getenv("STATE_DIRECTORY"), filepath.Dir(config.Path)))
	}
	var visits sync.WaitGroup
	for _, parent := range parents {
		visits.Go(func() {
			// Another federation's disk may be mounted in place of one of the site's.
			isForeign := slices.Contains(spares, parent) && !config.CanWriteSpare(federationID, parent)
			if !isForeign && statedir.IsUsableSpare(parent) {
				visit(parent, statedir.New(filepath.Join(parent, admissionRecordName)))
			}
		})
	}
	ctx, cancel := context.WithTimeout(context.Background(), admissionRecordTimeout)
	defer cancel()
	go func() {
		visits.Wait()
		cancel()
	}()
	<-ctx.Done()
}

// restoreRegistry gives the node the recorded registry if that is newer than its cached one.
func (a *admissionRecord) restoreRegistry() {
	a.visitCopies(func(_ string, store *statedir.Store) {
		// The other copies stand in for one that is absent or damaged.
		recorded, err := identity.LoadTrust(store)
		if err == nil && !a.runtime.Trust.IsAbandoned(recorded.GetRegistry().GetVersion()) {
			a.runtime.Trust.Update(recorded.GetRegistry())
		}
	})
}

// ReplaceAdmissionRecord records registry in place of that of a discarded replica.
func ReplaceAdmissionRecord(runtime *node.Runtime, registry *pb.SiteRegistry) {
	(&admissionRecord{runtime: runtime}).recordRegistry(registry)
}

// recordRegistry writes registry if a site has joined or returned since the last call.
func (a *admissionRecord) recordRegistry(registry *pb.SiteRegistry) {
	previousIDs := a.peerIDs
	a.peerIDs = nil
	for _, site := range registry.GetSites() {
		if site.Name != a.runtime.Principal.Site && site.State != pb.SiteState_SITE_STATE_LOST {
			a.peerIDs = append(a.peerIDs, site.Id)
		}
	}
	if !slices.ContainsFunc(a.peerIDs, func(id uint32) bool { return !slices.Contains(previousIDs, id) }) {
		return
	}
	config := a.runtime.Config
	a.visitCopies(func(parent string, store *statedir.Store) {
		if slices.Contains(config.ListCurrentSpares(), parent) && !config.CanWriteSpare(registry.GetFederationId(), parent) {
			return
		}
		if err := cmp.Or(statedir.CreateDirectory(parent), identity.SaveRegistry(store, registry)); err != nil {
			a.runtime.Logger.Warn("cannot record the admitted sites outside the metadata disks",
				"directory", parent, "error", err)
		}
	})
}
