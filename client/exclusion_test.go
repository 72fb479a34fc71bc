package client

import (
	"context"
	"errors"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// exclusionCatalog knows one collection.
type exclusionCatalog struct {
	pb.CatalogClient
	excludes []string
}

func (c *exclusionCatalog) GetName(context.Context, *pb.GetNameRequest, ...grpc.CallOption) (*pb.NameInfo, error) {
	return &pb.NameInfo{Collections: []*pb.Collection{{Excludes: c.excludes}}}, nil
}

func TestExistingPathIsExcludedLiterally(t *testing.T) {
	root, catalog := t.TempDir(), &exclusionCatalog{}
	require.NoError(t, os.Mkdir(root+"/run[1]", 0o755))
	c := &Client{catalog: catalog, options: Options{Timeout: time.Minute}, positions: newPositionStore("")}
	applyOptions := func(options PublishOptions) {
		request := &pb.PublishRequest{Name: "survey", Root: []byte(root)}
		require.NoError(t, c.setExclusions(t.Context(), request, options))
		catalog.excludes = request.Excludes
	}
	applyOptions(PublishOptions{Excludes: []string{root + "/run[1]", root + "/run[23]"}})
	require.ElementsMatch(t, []string{`./run\[1\]`, "./run[23]"}, catalog.excludes)
	require.NoError(t, os.Remove(root+"/run[1]"))
	applyOptions(PublishOptions{RemovedExcludes: []string{root + "/run[1]"}})
	require.Equal(t, []string{"./run[23]"}, catalog.excludes)
}

func TestParentOfALinkedWorkingDirectoryIsThePhysicalOne(t *testing.T) {
	root, home := t.TempDir(), t.TempDir()
	require.NoError(t, errors.Join(os.Mkdir(root+"/code", 0o755), os.Symlink(root+"/code", home+"/code")))
	t.Chdir(home + "/code")
	for _, path := range []string{"../private", home + "/code/../private", "./../code/../private"} {
		patterns, err := resolveExclusion(root, path)
		require.NoError(t, err)
		require.Equal(t, []string{"./private"}, patterns, path)
	}
}

func TestExistingNameInTheWorkingDirectoryIsExcludedLiterally(t *testing.T) {
	root := t.TempDir()
	t.Chdir(root)
	require.NoError(t, os.Mkdir("run[1]", 0o755))
	c := &Client{catalog: &exclusionCatalog{}, options: Options{Timeout: time.Minute}, positions: newPositionStore("")}
	request := &pb.PublishRequest{Name: "survey", Root: []byte(root)}
	options := PublishOptions{Excludes: []string{"run[1]", "run[1]/", "run[23]"}}
	require.NoError(t, c.setExclusions(t.Context(), request, options))
	require.ElementsMatch(t, []string{`run\[1\]`, `run\[1\]/`, "run[23]"}, request.Excludes)
}
