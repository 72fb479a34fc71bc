package setup

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/statedir"
	"github.com/fedstore/fedstore/internal/network/identity"
)

// pendingInitFile is on the first metadata disk while an init has not completed.
const pendingInitFile = "pending-init.json"

// pendingInit lets a repeated init distinguish the state of an interrupted one from that of a site in use.
type pendingInit struct {
	Disks []string `json:"disks"`
	// Founding is the encoded pb.SiteRegistry that creates the federation.
	Founding []byte `json:"founding"`
	// HasReplica is set before any node gets credentials. From then on nodes may have run, so nothing is erased.
	HasReplica bool `json:"has_replica"`
}

func (i *installation) getPendingInitPath() string {
	return filepath.Join(i.flags.metadataDisks[0], pendingInitFile)
}

func (i *installation) listDisks() []string {
	return slices.Concat(i.flags.metadataDisks, i.flags.disks)
}

func (i *installation) savePendingInit(founding *pb.SiteRegistry, hasReplica bool) error {
	encoded, err := proto.Marshal(founding)
	if err == nil {
		encoded, err = json.Marshal(pendingInit{Disks: i.listDisks(), Founding: encoded, HasReplica: hasReplica})
	}
	if err != nil {
		return err
	}
	return statedir.WriteFile(i.getPendingInitPath(), encoded)
}

func (i *installation) removePendingInit() error {
	return errors.Join(os.RemoveAll(i.getPendingInitPath()), statedir.SyncDirectory(i.flags.metadataDisks[0]))
}

// recoverInit undoes an interrupted init of the same disks, or completes it if it has created its replica. In that
// case it sets the federation ID of founding.
func (i *installation) recoverInit(founding *pb.SiteRegistry) (isComplete bool, _ error) {
	encoded, err := os.ReadFile(i.getPendingInitPath())
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	var pending pendingInit
	earlier := &pb.SiteRegistry{}
	if err == nil {
		err = json.Unmarshal(encoded, &pending)
	}
	if err == nil {
		err = proto.Unmarshal(pending.Founding, earlier)
	}
	switch {
	case err != nil:
		return false, errcode.New(errcode.Other, "read %q: %w", i.getPendingInitPath(), err)
	case !slices.Equal(pending.Disks, i.listDisks()), !pending.HasReplica && i.hasCredentials():
		return false, nil
	case !pending.HasReplica:
		return false, errors.Join(i.eraseState(), eraseLabels(i.store, earlier.FederationId))
	}
	authority, err := identity.LoadAuthority(i.gateway.OpenState(), i.site.Name)
	if err != nil {
		return false, err
	}
	founding.FederationId, i.site.CaCertificate = earlier.FederationId, authority.GetCertificate().Raw
	if !proto.Equal(founding, earlier) {
		return false, errcode.New(errcode.Conflict,
			"%q holds an interrupted init with other arguments; repeat that command, or erase its disks", i.flags.metadataDisks[0])
	}
	registry, err := previewRegistry(founding)
	if err != nil {
		return false, err
	}
	if trust, err := identity.LoadTrust(i.core.OpenState()); err == nil {
		registry = trust.GetRegistry()
	}
	return true, i.writeFiles(authority, registry)
}

// hasCredentials reports whether any directory may hold the credentials of a node.
func (i *installation) hasCredentials() bool {
	return slices.ContainsFunc(i.listStateDirectories(), func(directory string) bool {
		_, err := identity.LoadCredentials(statedir.New(directory))
		return !errors.Is(err, fs.ErrNotExist)
	})
}
