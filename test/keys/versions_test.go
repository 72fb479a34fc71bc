package keys

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/internal/format/blob"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/format/erasure"
	"github.com/fedstore/fedstore/internal/format/pack"
	"github.com/fedstore/fedstore/internal/network/keyclient"
	"github.com/fedstore/fedstore/internal/network/profile"
)

// sharedVersion is a version of one file, with a project and a reader of its own.
type sharedVersion struct {
	project, readerSite string
	data                []byte
	reader              *profile.Profile
	// entries has one for each location that the blob has had.
	entries []*pb.Entry
	// nodes are the root and the blocks.
	nodes []blob.Node
}

// versionedFile has all the ciphertext that was ever stored for its versions.
type versionedFile struct {
	*simtest.Federation
	t        *testing.T
	versions []*sharedVersion
	epoch    *pb.KeyEpoch
	payloads map[uint64][]byte
}

func TestReaderOfOneVersionOpensNoBlockOfAnother(t *testing.T) {
	t.Parallel()
	f := &versionedFile{Federation: simtest.Start(t, sim.NewTopology(5)), t: t, payloads: map[uint64][]byte{}}
	body := simtest.GenerateBytes(1, 2*content.BlockSize)
	f.versions = []*sharedVersion{
		{project: "first", readerSite: "site02",
			data: slices.Concat(bytes.Repeat([]byte("name"), content.BlockSize/4), body)},
		{project: "second", readerSite: "site03",
			data: slices.Concat(simtest.GenerateBytes(2, content.BlockSize), body, []byte("appendix"))},
	}
	for i, version := range f.versions {
		directory := f.WriteFiles(t, "data", map[string][]byte{"record": version.data})
		if i == 0 {
			f.RunAsUser(t, origin, "publish", directory, "--name", "data")
		}
		f.RunAsUser(t, origin, "protect", "data:")
		f.RunAsUser(t, origin, "project", "create", version.project)
		f.RunAsUser(t, origin, "project", "add", version.project, "data:record")
		f.RunAsUser(t, origin, "grant", version.project, "researcher@"+version.readerSite)
		var err error
		version.reader, err = profile.Open(f.GetUserProfile(version.readerSite))
		require.NoError(t, err)
		t.Cleanup(func() { version.reader.Close() })
	}
	f.recordStoredState()
	require.Len(t, f.payloads, 2)
	require.Equal(t, f.versions[0].nodes[2:4], f.versions[1].nodes[2:4], "the versions share their body")
	f.requireSeparation()

	f.RunAsUser(t, origin, "compact", "data")
	f.recordStoredState()
	require.Len(t, f.payloads, 3)
	f.requireSeparation()
}

func (f *versionedFile) newContext() context.Context {
	ctx, cancel := context.WithTimeout(f.t.Context(), simtest.Timeout)
	f.t.Cleanup(cancel)
	return ctx
}

// recordStoredState adds the present stripes and locations, and reads each version's tree as its reader.
func (f *versionedFile) recordStoredState() {
	f.readPayloads()
	for _, version := range f.versions {
		var entry *pb.Entry
		// The reader's replica may lack the last commit or switch.
		simtest.WaitUntil(f.t, func() error {
			request := &pb.ResolveFetchRequest{Name: version.project}
			pages, err := pb.NewCatalogClient(version.reader.Core).ResolveFetch(f.newContext(), request)
			if err != nil {
				return err
			}
			page, err := pages.Recv()
			if len(page.GetEntries()) != 1 {
				return fmt.Errorf("%s has %d entries, expected 1: %w", version.project, len(page.GetEntries()), err)
			}
			f.epoch, entry = page.GetKeyEpoch(), page.GetEntries()[0]
			if root := entry.GetBlob().GetRoot(); root == nil || len(version.entries) > 0 && root.GetStripeId() == 0 {
				return fmt.Errorf("%s has the root %v, expected that of the last step", version.project, root)
			}
			return nil
		})
		version.entries = append(version.entries, entry)

		result := f.requestRootKey(version, entry.GetFile(), entry.GetBlob())
		require.NoError(f.t, result.Err)
		address := blob.GetRangeOrigin(entry.GetBlob().GetRoot())
		address.Offset += pack.CapsuleSize
		root := blob.NewRootNode(entry.GetFile(), result.Key, address, entry.GetBlob().GetRoot().GetSize()-pack.CapsuleSize)
		blocks, err := blob.OpenPage(entry.GetFile().GetSize(), root, f.getBytes(root.Address, root.Size))
		require.NoError(f.t, err)
		version.nodes = append([]blob.Node{root}, blocks...)
	}
}

// readPayloads assembles each stripe from the fragment files of its data groups.
func (f *versionedFile) readPayloads() {
	paths, err := filepath.Glob(filepath.Join(f.Directory, "sites", "*", "*", "fragments", "*", "*"))
	require.NoError(f.t, err)
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(f.t, err)
		header, err := erasure.ParseHeader(data)
		require.NoError(f.t, err)
		geometry := header.Geometry
		if f.payloads[header.StripeID] == nil {
			f.payloads[header.StripeID] = make([]byte, geometry.GetGroupSize()*uint64(geometry.GetDataGroupCount()))
		}
		if header.GroupIndex >= geometry.GetDataGroupCount() || header.FragmentIndex >= geometry.GetDataFragmentCount() {
			continue
		}
		for rowIndex := range geometry.GetRowCount() {
			row, cellIndex := geometry.GetRow(rowIndex), header.GroupIndex*geometry.GetDataFragmentCount()+header.FragmentIndex
			cell := data[geometry.GetHeaderSize():][row.FragmentOffset:][:row.CellSize]
			copy(f.payloads[header.StripeID][row.PayloadOffset:][cellIndex*row.CellSize:], cell)
		}
	}
}

func (f *versionedFile) getBytes(address blob.Address, size uint32) []byte {
	return f.payloads[address.StripeID][address.Offset:][:size]
}

func (f *versionedFile) requestRootKey(
	version *sharedVersion, file *pb.FileVersion, header *pb.Blob,
) keyclient.KeyResult {
	capsule := keyclient.FileCapsule{
		File: file, Blob: header, Extent: blob.NewRootExtent(header, file.GetSize()),
		Capsule: f.getBytes(blob.GetRangeLocation(header.GetRoot()), pack.CapsuleSize),
	}
	client := keyclient.New(version.reader.Dialer, version.reader.Trust)
	results, err := client.GetFileKeys(f.newContext(), f.epoch, version.project, []keyclient.FileCapsule{capsule})
	require.NoError(f.t, err)
	return results[0]
}

// collectKeys requests every seed and every capsule as the reader of version. It returns what the holders
// give, and whatever that derives if it is taken as a key, a record key or a seed.
func (f *versionedFile) collectKeys(version *sharedVersion) (keys []pack.Key, seedCount int) {
	client := keyclient.New(version.reader.Dialer, version.reader.Trust)
	for _, stripeID := range slices.Sorted(maps.Keys(f.payloads)) {
		seeds, err := client.GetPackSeeds(f.newContext(), f.epoch, version.project, []uint64{stripeID})
		require.NoError(f.t, err)
		for _, seed := range seeds {
			keys, seedCount = append(keys, pack.Key(seed)), seedCount+1
		}
	}
	var headers []*pb.Blob
	for _, other := range f.versions {
		for _, entry := range other.entries {
			headers = append(headers, entry.GetBlob())
			for _, file := range []*pb.FileVersion{entry.GetFile(), version.entries[0].GetFile()} {
				if result := f.requestRootKey(version, file, entry.GetBlob()); result.Err == nil {
					keys = append(keys, result.Key)
				}
			}
		}
	}
	for _, node := range version.nodes {
		keys = append(keys, node.Key)
	}
	for _, secret := range slices.Clone(keys) {
		recordKeys := []blob.RecordKey{blob.RecordKey(secret)}
		for _, header := range headers {
			var masked blob.RecordKey
			copy(masked[:], header.GetMaskedRecordKey())
			recordID := blob.GetRootRecordID(header)
			recordKeys = append(recordKeys, masked, masked.ApplyMask(pack.Seed(secret), recordID),
				blob.DeriveRecordKey(pack.Seed(secret), recordID))
		}
		for _, recordKey := range recordKeys {
			for _, node := range f.versions[1].nodes {
				keys = append(keys, recordKey.DeriveKey(node.Position))
			}
		}
	}
	slices.SortFunc(keys, func(a, b pack.Key) int { return bytes.Compare(a[:], b[:]) })
	return slices.Compact(keys), seedCount
}

// requireSeparation tries each reader's keys on every segment of both versions.
func (f *versionedFile) requireSeparation() {
	for _, version := range f.versions {
		keys, seedCount := f.collectKeys(version)
		for _, other := range f.versions {
			for _, node := range other.nodes {
				segment := f.getBytes(node.Address, node.Size)
				isOpened := slices.ContainsFunc(keys, func(key pack.Key) bool {
					_, err := pack.NewAEAD(key).Open(nil, segment[1:blob.DataOffset], segment[blob.DataOffset:], segment[:1])
					return err == nil
				})
				require.Equal(f.t, slices.Contains(version.nodes, node), isOpened,
					"the reader of %s opens segment %v of %s", version.project, node.Position, other.project)
			}
		}
		f.t.Logf("the reader of %s got %d seeds, and tried %d keys", version.project, seedCount, len(keys))
	}
}
