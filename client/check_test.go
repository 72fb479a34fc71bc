package client

import (
	"context"
	"errors"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/content"
)

// growingCatalog has a project that changes after each listing. Version 1 has "data/a" with the content "1", and
// version 2 has "data/a" and "data/b" with the content "2".
type growingCatalog struct {
	pb.CatalogClient
	itemVersion uint64
}

func (c *growingCatalog) List(
	_ context.Context, request *pb.ListRequest, _ ...grpc.CallOption,
) (pb.Catalog_ListClient, error) {
	c.itemVersion++
	if request.Version != nil && request.Version.ItemVersion != c.itemVersion {
		return nil, errcode.New(errcode.Corrupt, "the project has changed")
	}
	page := &pb.ListPage{Version: &pb.ListingVersion{ProjectId: 1, ItemVersion: c.itemVersion}}
	hash := content.Sum([]byte{'0' + byte(c.itemVersion)})
	for _, path := range []string{"data/a", "data/b"}[:c.itemVersion] {
		page.Entries = append(page.Entries, &pb.Entry{Path: []byte(path), File: &pb.FileVersion{Hash: hash[:], Size: 1}})
	}
	return &singlePageStream{page: page}, nil
}

func (*growingCatalog) GetName(context.Context, *pb.GetNameRequest, ...grpc.CallOption) (*pb.NameInfo, error) {
	return &pb.NameInfo{Project: &pb.Project{}}, nil
}

func TestExactCheckComparesWithOneVersion(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.Mkdir(directory+"/data", 0o755))
	for _, path := range []string{"/data/a", "/data/b"} {
		require.NoError(t, os.WriteFile(directory+path, []byte("1"), 0o644))
	}
	c := &Client{options: Options{Timeout: time.Minute}, positions: newPositionStore(""), catalog: &growingCatalog{}}
	fileCount, err := c.CheckExactDirectory(t.Context(), Target{Name: "study"}, directory, nil)
	require.ErrorContains(t, err, `"data/b": study has no such file`)
	require.EqualValues(t, 1, fileCount)
}

type fixedCatalog struct {
	pb.CatalogClient
	entries []*pb.Entry
}

func (c fixedCatalog) List(context.Context, *pb.ListRequest, ...grpc.CallOption) (pb.Catalog_ListClient, error) {
	return &singlePageStream{page: &pb.ListPage{Version: &pb.ListingVersion{ProjectId: 1}, Entries: c.entries}}, nil
}

func (fixedCatalog) GetName(context.Context, *pb.GetNameRequest, ...grpc.CallOption) (*pb.NameInfo, error) {
	return &pb.NameInfo{Project: &pb.Project{}, Collections: []*pb.Collection{{Name: "data"}}}, nil
}

func TestExactCheckCoversACollectionWithoutItems(t *testing.T) {
	directory := t.TempDir()
	for _, path := range []string{directory + "/data", directory + "/analysis"} {
		require.NoError(t, errors.Join(os.Mkdir(path, 0o755), os.WriteFile(path+"/a", nil, 0o644)))
	}
	c := &Client{options: Options{Timeout: time.Minute}, positions: newPositionStore(""), catalog: fixedCatalog{}}
	_, err := c.CheckExactDirectory(t.Context(), Target{Name: "study"}, directory, nil)
	require.ErrorContains(t, err, `failure 1 of 1: "data/a": study has no such file`)
}

func TestFetchPlanFailsADeletedCopy(t *testing.T) {
	c := &Client{options: Options{Timeout: time.Minute}, positions: newPositionStore("")}
	c.catalog = fixedCatalog{entries: []*pb.Entry{
		{Path: []byte("a"), File: &pb.FileVersion{Size: 1}, Failure: errcode.ToFailure(errcode.New(errcode.NotFound, "deleted"))},
		{Path: []byte("b"), File: &pb.FileVersion{Size: 2}},
	}}
	result, err := c.PlanFetch(t.Context(), Target{Name: "data"}, FetchOptions{}, func(Entry) error { return nil })
	require.Equal(t, errcode.NotFound, errcode.Get(err))
	require.Equal(t, FetchResult{FileCount: 1, TotalBytes: 2, FailedCount: 1}, result)
}

func TestFetchPlanFailsADeletedCopyOfADirectory(t *testing.T) {
	c := &Client{options: Options{Timeout: time.Minute}, positions: newPositionStore("")}
	c.catalog = fixedCatalog{entries: []*pb.Entry{{
		Path: []byte("empty"), File: &pb.FileVersion{Type: pb.EntryType_ENTRY_TYPE_DIRECTORY},
		Failure: errcode.ToFailure(errcode.New(errcode.NotFound, "deleted")),
	}}}
	result, err := c.PlanFetch(t.Context(), Target{Name: "data"}, FetchOptions{}, func(Entry) error { return nil })
	require.Equal(t, errcode.NotFound, errcode.Get(err))
	require.Equal(t, FetchResult{FailedCount: 1}, result)
}

func TestExactCheckRefusesAFileAtThePathOfAnotherType(t *testing.T) {
	for _, entryType := range []pb.EntryType{pb.EntryType_ENTRY_TYPE_SYMLINK, pb.EntryType_ENTRY_TYPE_DIRECTORY} {
		directory, entry := t.TempDir(), &pb.Entry{Path: []byte("data/a"), File: &pb.FileVersion{Type: entryType}}
		c := &Client{options: Options{Timeout: time.Minute}, positions: newPositionStore("")}
		c.catalog = fixedCatalog{entries: []*pb.Entry{entry}}
		checkDirectory := func() error {
			_, err := c.CheckExactDirectory(t.Context(), Target{Name: "study"}, directory, nil)
			return err
		}
		require.NoError(t, checkDirectory(), "a download through S3 has only regular files")
		require.NoError(t, errors.Join(os.Mkdir(directory+"/data", 0o755), os.WriteFile(directory+"/data/a", nil, 0o644)))
		require.ErrorContains(t, checkDirectory(), "no such file")
		require.NoError(t, errors.Join(os.Remove(directory+"/data/a"), os.Symlink("target", directory+"/data/a")))
		require.Equal(t, entryType == pb.EntryType_ENTRY_TYPE_SYMLINK, checkDirectory() == nil)
	}
}
