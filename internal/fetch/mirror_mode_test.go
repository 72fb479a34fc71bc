//go:build unix

package fetch

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// rootedFederation begins its listing, which has one page, with the collection's root.
type rootedFederation struct {
	*fakeFederation
	root   *pb.FileVersion
	stream PageStream
}

func (f rootedFederation) ResolveFetch(ctx context.Context, request *pb.ResolveFetchRequest) (_ PageStream, err error) {
	f.stream, err = f.fakeFederation.ResolveFetch(ctx, request)
	return f, err
}

func (f rootedFederation) Recv() (*pb.FetchPage, error) {
	page, err := f.stream.Recv()
	if err == nil {
		page.Entries = slices.Insert(page.Entries, 0, &pb.Entry{File: f.root})
	}
	return page, err
}

func TestMirrorFollowsTheAccessThatTheRootGives(t *testing.T) {
	t.Parallel()
	f, directory := newFakeFederation(), filepath.Join(t.TempDir(), "mirror")
	root := &pb.FileVersion{CollectionId: 1, Type: pb.EntryType_ENTRY_TYPE_PARENT_DIRECTORY}
	f.addFile(1, "patients.csv", 10)
	f.entries = append(f.entries, &pb.Entry{Path: []byte("raw"), File: &pb.FileVersion{
		CollectionId: 1, Path: []byte("raw"), Type: pb.EntryType_ENTRY_TYPE_PARENT_DIRECTORY, Mode: 0o755,
	}})
	f.addFile(1, "raw/a", 10)
	for _, rootMode := range []fs.FileMode{0o755, 0o700, 0o700, 0o750, 0o755} {
		root.Mode = uint32(rootMode)
		require.NoError(t, NewEngine(rootedFederation{fakeFederation: f, root: root}, testTimeout).FetchDirectory(t.Context(), DirectoryRequest{
			Query: &pb.ResolveFetchRequest{Name: "data"}, OutputDirectory: directory, Mirror: true, Counters: &Counters{},
			ReportFailure: func(path []byte, err error) { t.Errorf("%s: %v", path, err) },
		}))
		for path, expected := range map[string]fs.FileMode{".": 0o755, "patients.csv": 0o644 & rootMode, "raw": rootMode} {
			info, err := os.Stat(filepath.Join(directory, path))
			require.NoError(t, err)
			require.Equal(t, expected, info.Mode().Perm(), "%s beneath a root of mode %o", path, rootMode)
		}
	}
}
