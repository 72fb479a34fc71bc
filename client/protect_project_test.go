package client

import (
	"context"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/network/profile"
)

// changingCatalog has a project with one file in each of two collections of another owner. Each of the first
// changeCount listings is followed by a new version.
type changingCatalog struct {
	pb.CatalogClient
	itemVersion, changeCount uint64
	getEntry                 func(collection string, itemVersion uint64) *pb.Entry
	regionCheck              *pb.RegionCheck
}

type singlePageStream struct {
	grpc.ClientStream
	page *pb.ListPage
}

func (s *singlePageStream) Recv() (*pb.ListPage, error) {
	page := s.page
	if page == nil {
		return nil, io.EOF
	}
	s.page = nil
	return page, nil
}

func (c *changingCatalog) GetName(context.Context, *pb.GetNameRequest, ...grpc.CallOption) (*pb.NameInfo, error) {
	return &pb.NameInfo{
		Project: &pb.Project{Id: 1, ItemVersion: c.itemVersion},
		Collections: []*pb.Collection{
			{Id: 2, Name: "images", Owner: "bob@site"}, {Id: 3, Name: "tables", Owner: "bob@site"},
		},
	}, nil
}

func (c *changingCatalog) List(
	_ context.Context, request *pb.ListRequest, _ ...grpc.CallOption,
) (pb.Catalog_ListClient, error) {
	page := &pb.ListPage{
		Entries: []*pb.Entry{c.getEntry(string(request.Path), c.itemVersion)},
		Version: &pb.ListingVersion{ProjectId: 1, ItemVersion: c.itemVersion},
	}
	if request.RequiredRegion != "" {
		page.RegionCheck = c.regionCheck
	}
	c.itemVersion = min(c.itemVersion+1, c.changeCount)
	return &singlePageStream{page: page}, nil
}

func protectProject(t *testing.T, catalog *changingCatalog) error {
	c := &Client{
		options: Options{Timeout: time.Minute}, positions: newPositionStore(t.TempDir()),
		profile: &profile.Profile{Trust: &identity.Trust{}}, catalog: catalog,
	}
	_, err := c.Protect(t.Context(), Target{Name: "study"}, ProtectOptions{})
	return err
}

func TestProjectProtectSucceedsOnlyForOneWholeVersion(t *testing.T) {
	// Version 0 has a copy only in "images", and version 1 only in "tables".
	getPartlySavedEntry := func(collection string, itemVersion uint64) *pb.Entry {
		return &pb.Entry{Durable: (collection == "images") == (itemVersion == 0)}
	}
	getSavedEntry := func(string, uint64) *pb.Entry { return &pb.Entry{Durable: true} }
	err := protectProject(t, &changingCatalog{changeCount: 1, getEntry: getPartlySavedEntry})
	require.Equal(t, errcode.Denied, errcode.Get(err))
	require.NoError(t, protectProject(t, &changingCatalog{changeCount: 3, getEntry: getSavedEntry}))
	err = protectProject(t, &changingCatalog{changeCount: 100, getEntry: getSavedEntry})
	require.Equal(t, errcode.Corrupt, errcode.Get(err))
}

func TestProjectProtectRefusesForeignCopyThatWillBeDeleted(t *testing.T) {
	getEntry := func(string, uint64) *pb.Entry { return &pb.Entry{Durable: true, DeleteAfterNs: 1} }
	require.ErrorContains(t, protectProject(t, &changingCatalog{getEntry: getEntry}), "will be deleted")
}

func TestProjectProtectAcceptsForeignCopyInRegionThatExcludesALaterSite(t *testing.T) {
	catalog := &changingCatalog{getEntry: func(string, uint64) *pb.Entry { return &pb.Entry{Durable: true, Region: "north"} }}
	registry := &pb.SiteRegistry{Sites: []*pb.Site{{Name: "later", Regions: []string{"north"}}}}
	c := &Client{
		options: Options{Timeout: time.Minute}, positions: newPositionStore(t.TempDir()),
		profile: &profile.Profile{Trust: identity.NewTrust(registry)}, catalog: catalog,
	}
	_, err := c.Protect(t.Context(), Target{Name: "study"}, ProtectOptions{Region: "union"})
	require.Equal(t, errcode.Placement, errcode.Get(err))
	catalog.regionCheck = &pb.RegionCheck{InnerRegions: []string{"north"}}
	_, err = c.Protect(t.Context(), Target{Name: "study"}, ProtectOptions{Region: "union"})
	require.NoError(t, err)
}
