package correction

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/server/store/disk"
	"github.com/fedstore/fedstore/internal/server/store/fragment"
)

var ErrDamageReported = errors.New("the group was reported as damaged")

// RemoteCells provides some data fragments of a group from other sites. The zero value provides none.
type RemoteCells struct {
	FragmentIndexes []int
	// FetchRows calls writeRow for each row in order, with the cells of FragmentIndexes.
	FetchRows func(writeRow func(rowIndex int, cells []byte) error) error
}

// RebuildLocally writes some fragments of target from the store's committed group and remote. If that has lost
// too much, it reports the damage, so that the whole group is rebuilt from other sites.
func (c *Corrector) RebuildLocally(
	ctx context.Context, view *fragment.View, target fragment.Location, fragmentIndexes []int, remote RemoteCells,
) (*pb.GroupAcknowledgement, error) {
	if view.GetCommitted() == nil {
		return nil, errcode.New(errcode.Conflict, "stripe %d has no committed group at store %s", view.StripeID, c.views.Principal.GetAddress())
	}
	source, err := view.GetLocation(view.Current)
	if err != nil {
		return nil, err
	}
	group, err := fragment.NewGroupWriter(ctx, c.disks, view, target, fragmentIndexes)
	if err != nil {
		return nil, err
	}
	defer group.CloseFiles()
	reader := fragment.NewGroupReader(c.disks, source)
	defer reader.CloseFiles()
	geometry := source.Geometry
	reader.ExpectReadsUpTo(geometry.GetGroupSize())
	writeRow := func(rowIndex int, remoteCells []byte) error {
		reader.SupplyCells(rowIndex, remote.FragmentIndexes, remoteCells)
		cells, err := reader.ReadRange(geometry.GetRow(rowIndex).GroupOffset, geometry.GetGroupSize())
		if err != nil {
			return err
		}
		return cmp.Or(context.Cause(ctx), group.WriteRow(rowIndex, cells))
	}
	if len(remote.FragmentIndexes) > 0 {
		err = remote.FetchRows(writeRow)
	} else {
		for rowIndex := 0; rowIndex < geometry.GetRowCount() && err == nil; rowIndex++ {
			err = writeRow(rowIndex, nil)
		}
	}
	var acknowledgement *pb.GroupAcknowledgement
	if err == nil {
		acknowledgement, err = c.acknowledger.AcknowledgeGroup(ctx, view, group)
	}
	if reader.IsBeyondParity || errcode.Get(err) == errcode.Corrupt {
		var rowMask uint64 // A wrong hash names no row.
		if reader.IsBeyondParity && version.Decode(c.views.Trust.GetRegistry().GetFederationVersion()) >= version.V5 {
			rowMask = fragment.FindDamagedRows(ctx, c.disks, source)
		}
		return nil, errors.Join(err, cmp.Or(c.views.ReportDamage(ctx, view, rowMask), ErrDamageReported))
	}
	for fragmentIndex, damage := range reader.Damage {
		if err == nil && disk.IsDamage(damage) && !slices.Contains(fragmentIndexes, fragmentIndex) {
			c.AddRetry(view.StripeID, nil) // The caller still holds the stripe's lock.
		}
	}
	return acknowledgement, err
}

// reportFurtherDamage keeps the rows of a group that is marked as damaged current, because the log counts on the others.
func (c *Corrector) reportFurtherDamage(ctx context.Context, view *fragment.View, location fragment.Location) error {
	knownMask := location.Group.GetDamagedRowMask()
	if knownMask == 0 {
		return nil
	}
	rowMask := fragment.FindDamagedRows(ctx, c.disks, location)
	if rowMask != 0 && rowMask&^knownMask == 0 || ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return c.views.ReportDamage(ctx, view, rowMask)
}
