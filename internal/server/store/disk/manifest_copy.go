package disk

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"io/fs"
	"path/filepath"
	"strconv"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// The file of a pb.ManifestCopy has its SHA-256 and then the message. It is on a disk that has a fragment of the
// stripe, and is deleted with that fragment.

const (
	manifestDirectoryName = "manifests"
	// ManifestDiskCount copies survive the loss of one disk.
	ManifestDiskCount = 2
)

func (d *Disk) getManifestDirectory() string { return filepath.Join(d.Path, manifestDirectoryName) }

func (d *Disk) GetManifestPath(stripeID uint64) string {
	return filepath.Join(d.getManifestDirectory(), strconv.FormatUint(stripeID, 10))
}

func (s *Set) SaveManifestCopy(ctx context.Context, manifest *pb.ManifestCopy, targets map[uint64]*Disk) error {
	encoded, err := proto.Marshal(manifest)
	if err != nil {
		return err
	}
	stripeID, checksum, savedCount := manifest.Stripe.GetId(), sha256.Sum256(encoded), 0
	for diskID, target := range targets {
		_, diskError := Call(ctx, s, diskID, func() (any, error) {
			return nil, s.writeManifestCopy(diskID, target, stripeID, append(checksum[:], encoded...))
		})
		if diskError != nil {
			err = errors.Join(err, diskError)
			continue
		}
		savedCount++
		if savedCount == ManifestDiskCount {
			return nil
		}
	}
	return errcode.New(errcode.Unavailable, "%d of %d disks took the manifest of stripe %d: %v",
		savedCount, ManifestDiskCount, stripeID, err)
}

func (s *Set) writeManifestCopy(diskID uint64, target *Disk, stripeID uint64, content []byte) error {
	target.manifestMutex.Lock()
	defer target.manifestMutex.Unlock()
	if _, err := s.Files.Stat(target.GetFragmentPath(stripeID)); err != nil {
		return err
	}
	if err := s.ConfirmAttached(target, diskID); err != nil {
		return err
	}
	path := target.GetManifestPath(stripeID)
	if err := s.Files.MakeDirectory(filepath.Dir(path)); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	if err := ReplaceFile(s.Files, path, content); err != nil {
		return err
	}
	return errors.Join(s.Files.SyncDirectory(filepath.Dir(path)), s.Files.SyncDirectory(target.Path))
}

// RemoveManifestCopy does nothing while target has a fragment of the stripe.
func (s *Set) RemoveManifestCopy(target *Disk, stripeID uint64) error {
	target.manifestMutex.Lock()
	defer target.manifestMutex.Unlock()
	for _, suffix := range []string{ReplacementSuffix, ""} {
		path := target.GetManifestPath(stripeID) + suffix
		if _, err := s.Files.Stat(path); err != nil {
			continue
		}
		if _, err := s.Files.Stat(target.GetFragmentPath(stripeID)); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if err := s.Files.Remove(path); err != nil {
			return err
		}
	}
	return nil
}

func ReadManifestCopy(files FileSystem, path string) (*pb.ManifestCopy, error) {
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

// FindManifestCopies returns the IDs of the stripes whose manifest is on a working disk.
func (s *Set) FindManifestCopies(ctx context.Context) map[uint64]bool {
	hasCopy := map[uint64]bool{}
	for diskID, source := range s.ListWritable() {
		// Other disks and stores have the copies of a directory that cannot be listed.
		for _, entry := range s.ListEntries(ctx, diskID, source, source.getManifestDirectory(), func(error) {}) {
			if stripeID, err := strconv.ParseUint(entry.Name, 10, 64); err == nil {
				hasCopy[stripeID] = true
			}
		}
	}
	return hasCopy
}
