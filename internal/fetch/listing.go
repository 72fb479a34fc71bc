package fetch

import (
	"context"
	"errors"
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
	if p.Version == nil {
		p.Version = actual
	} else if !proto.Equal(p.Version, actual) {
		return errcode.New(errcode.Corrupt, "project %q changed from version %d to %d while it was read",
			p.Name, p.Version.GetItemVersion(), actual.GetItemVersion())
	}
	return nil
}

// ErrNoSnapshots reports a core that ignores the snapshot of a request.
var ErrNoSnapshots = errcode.New(errcode.Unavailable, "snapshots need federation version 2, and a core that answered is older")

var errRestartListing = errors.New("the first page preceded the lookup of the project's version")

// ReadListing is watchdog.ReadStream for a listing. It returns errcode.Corrupt unless all pages are
// of one project version. A core of federation version 1 neither reports nor checks that version,
// so its pages are enclosed between two lookups.
func ReadListing[Page interface{ GetVersion() *pb.ListingVersion }, Stream interface{ Recv() (Page, error) }](
	ctx context.Context, timeout time.Duration, pin *VersionPin,
	open func(context.Context) (Stream, error), visit func(Page) error,
) error {
	// isChecked is set while every page so far, and the stream that will end the listing, is known to
	// come from a core that checks the version.
	isChecked, hasUncheckedPage := false, false
	openStream := func(ctx context.Context) (Stream, error) {
		isChecked = false
		return open(ctx)
	}
	visitPage := func(page Page) error {
		hasUncheckedPage = hasUncheckedPage || page.GetVersion() == nil
		isChecked = !hasUncheckedPage
		if pin.Version == nil && page.GetVersion() != nil {
			pin.Version = page.GetVersion()
		} else if pin.Version == nil {
			if err := pin.checkCurrentVersion(ctx, timeout); err != nil {
				return err
			}
			if pin.IsProject() {
				return errRestartListing
			}
		}
		return visit(page)
	}
	err := watchdog.ReadStream(ctx, timeout, openStream, visitPage)
	if errors.Is(err, errRestartListing) {
		err = watchdog.ReadStream(ctx, timeout, openStream, visitPage)
	}
	if err != nil || isChecked || !pin.IsProject() {
		return err
	}
	return pin.checkCurrentVersion(ctx, timeout)
}
