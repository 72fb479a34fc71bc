package store

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"io/fs"
	"maps"
	"path/filepath"
	"strconv"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/network/transport"
)

// The file of a pb.ManifestCopy has its SHA-256 and then the message. It is on a disk that has a fragment of the
// stripe, and is deleted with that fragment.

const (
	manifestDirectoryName = "manifests"
	// manifestDiskCount copies survive the loss of one disk.
	manifestDiskCount = 2
)

func (d *disk) getManifestDirectory() string { return filepath.Join(d.path, manifestDirectoryName) }

func (d *disk) getManifestPath(stripeID uint64) string {
	return filepath.Join(d.getManifestDirectory(), strconv.FormatUint(stripeID, 10))
}

func (w stripeWitness) SaveManifestCopy(ctx context.Context, manifest *pb.ManifestCopy) (*pb.Empty, error) {
	if _, err := transport.RequirePeer(ctx, principal.RoleCore); err != nil {
		return nil, err
	}
	return &pb.Empty{}, w.server.disks.saveManifestCopy(ctx, manifest, w.server.disks.listWritable())
}

// saveRepairManifest puts the manifest beside the fragments of view.pending, since the copies of the former group are
// deleted with it. A failure does not fail the repair: the stripe needs the group more.
func (s *server) saveRepairManifest(ctx context.Context, view *stripeView) {
	if view.pending == nil || !view.stripe.IsCompacted && !view.stripe.SupersedesStripes {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, coreTimeout)
	defer cancel()
	manifest, err := s.repair.GetRepairManifest(ctx, &pb.GetRepairManifestRequest{StripeId: view.stripeID, LogIndex: view.pending.LogIndex})
	if err == nil {
		targets := s.disks.listWritable()
		maps.DeleteFunc(targets, func(diskID uint64, _ *disk) bool { return !hasDisk(view.pending.Group, diskID) })
		err = s.disks.saveManifestCopy(ctx, manifest, targets)
	}
	if err != nil {
		s.logger.Warn("a repaired group has no copy of its manifest", "stripe_id", view.stripeID, "error", err)
	}
}

func (s *diskSet) saveManifestCopy(ctx context.Context, manifest *pb.ManifestCopy, targets map[uint64]*disk) error {
	encoded, err := proto.Marshal(manifest)
	if err != nil {
		return err
	}
	stripeID, checksum, savedCount := manifest.Stripe.GetId(), sha256.Sum256(encoded), 0
	for diskID, target := range targets {
		_, diskError := callDisk(ctx, s, diskID, func() (any, error) {
			return nil, s.writeManifestCopy(diskID, target, stripeID, append(checksum[:], encoded...))
		})
		if diskError != nil {
			err = errors.Join(err, diskError)
			continue
		}
		savedCount++
		if savedCount == manifestDiskCount {
			return nil
		}
	}
	return errcode.New(errcode.Unavailable, "%d of %d disks took the manifest of stripe %d: %v",
		savedCount, manifestDiskCount, stripeID, err)
}

func (s *diskSet) writeManifestCopy(diskID uint64, target *disk, stripeID uint64, content []byte) error {
	target.manifestMutex.Lock()
	defer target.manifestMutex.Unlock()
	if _, err := s.files.Stat(target.getFragmentPath(stripeID)); err != nil {
		return err
	}
	if err := s.confirmAttached(target, diskID); err != nil {
		return err
	}
	path := target.getManifestPath(stripeID)
	if err := s.files.MakeDirectory(filepath.Dir(path)); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	if err := replaceFile(s.files, path, content); err != nil {
		return err
	}
	return errors.Join(s.files.SyncDirectory(filepath.Dir(path)), s.files.SyncDirectory(target.path))
}

// removeManifestCopy does nothing while target has a fragment of the stripe.
func (s *diskSet) removeManifestCopy(target *disk, stripeID uint64) error {
	target.manifestMutex.Lock()
	defer target.manifestMutex.Unlock()
	for _, suffix := range []string{replacementSuffix, ""} {
		path := target.getManifestPath(stripeID) + suffix
		if _, err := s.files.Stat(path); err != nil {
			continue
		}
		if _, err := s.files.Stat(target.getFragmentPath(stripeID)); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if err := s.files.Remove(path); err != nil {
			return err
		}
	}
	return nil
}

func (w stripeWitness) GetManifestCopy(
	ctx context.Context, request *pb.GetManifestCopyRequest,
) (*pb.ManifestCopy, error) {
	if _, err := transport.RequirePeer(ctx, principal.RoleCore); err != nil {
		return nil, err
	}
	disks := w.server.disks
	for diskID, source := range disks.listWritable() {
		manifest, _ := callDisk(ctx, disks, diskID, func() (*pb.ManifestCopy, error) {
			return readManifestCopy(disks.files, source.getManifestPath(request.StripeId))
		})
		if manifest != nil {
			return manifest, nil
		}
	}
	return nil, errcode.New(errcode.NotFound, "no disk has an intact manifest of stripe %d", request.StripeId)
}

func readManifestCopy(files fileSystem, path string) (*pb.ManifestCopy, error) {
	info, err := files.Stat(path)
	if err != nil {
		return nil, err
	}
	opened, err := files.Open(path)
	if err != nil {
		return nil, err
	}
	defer opened.Close()
	content, manifest := make([]byte, max(info.Size(), sha256.Size)), &pb.ManifestCopy{}
	if _, err := opened.ReadAt(content, 0); err != nil {
		return nil, err
	}
	checksum := sha256.Sum256(content[sha256.Size:])
	if encoded, isIntact := bytes.CutPrefix(content, checksum[:]); !isIntact || proto.Unmarshal(encoded, manifest) != nil {
		return nil, errcode.New(errcode.Corrupt, "%q is damaged", path)
	}
	return manifest, nil
}

// findManifestCopies returns the IDs of the stripes whose manifest is on a working disk.
func (s *server) findManifestCopies(ctx context.Context) map[uint64]bool {
	hasCopy := map[uint64]bool{}
	for diskID, source := range s.disks.listWritable() {
		// Other disks and stores have the copies of a directory that cannot be listed.
		for _, name := range s.listNames(ctx, diskID, source, source.getManifestDirectory(), func(error) {}) {
			if stripeID, err := strconv.ParseUint(name, 10, 64); err == nil {
				hasCopy[stripeID] = true
			}
		}
	}
	return hasCopy
}
