package fetch

import (
	"cmp"
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/watchdog"
)

// VersionPin keeps a listing of a project at one version, across reconnections and cores.
type VersionPin struct {
	Name string
	// GetName looks up Name with the consistency of the listing.
	GetName func(context.Context) (*pb.NameInfo, error)
	// Version is nil until the first page. Each request must carry it.
	Version *pb.ListingVersion
	// withdrawalVersion is set by checkCurrentVersion if items may have been withdrawn from Version, which a tag keeps.
	withdrawalVersion uint64
}

// IsProject is valid from the first page on.
func (p *VersionPin) IsProject() bool { return p.Version.GetProjectId() != 0 }

func (p *VersionPin) lookUpName(ctx context.Context, timeout time.Duration) (*pb.NameInfo, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	info, err := p.GetName(ctx)
	return info, errcode.FromRPC(err)
}

// checkCurrentVersion looks up the name's version. It sets p.Version if that is nil, and otherwise
// returns errcode.Corrupt if the two differ.
func (p *VersionPin) checkCurrentVersion(ctx context.Context, timeout time.Duration) error {
	info, err := p.lookUpName(ctx, timeout)
	if err != nil {
		return err
	}
	actual := &pb.ListingVersion{ProjectId: info.GetProject().GetId(), ItemVersion: info.GetProject().GetItemVersion()}
	if holdVersion := info.GetProject().GetHoldVersion(); holdVersion > actual.ItemVersion {
		p.withdrawalVersion = holdVersion
	}
	if p.Version == nil {
		p.Version = actual
	} else if !proto.Equal(p.Version, actual) {
		return errcode.New(errcode.VersionChanged, "project %q changed from version %d to %d while it was read",
			p.Name, p.Version.GetItemVersion(), actual.GetItemVersion())
	}
	return nil
}

// ReadListing is watchdog.ReadStream for a listing. It returns errcode.Corrupt unless all pages are
// of one project version. open must put pin.Version into its request, for the core to check.
func ReadListing[Page interface{ GetVersion() *pb.ListingVersion }, Stream interface{ Recv() (Page, error) }](
	ctx context.Context, timeout time.Duration, pin *VersionPin,
	open func(context.Context) (Stream, error), visit func(Page) error,
) error {
	return watchdog.ReadStream(ctx, timeout, open, func(page Page) error {
		pin.Version = cmp.Or(pin.Version, page.GetVersion())
		return visit(page)
	})
}
