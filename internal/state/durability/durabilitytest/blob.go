package durabilitytest

import (
	"cmp"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/region"
	"github.com/fedstore/fedstore/internal/format/blob"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/format/pack"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// RootSize is the size of the roots of NewBlobItem.
const RootSize = pack.CapsuleSize + blob.SegmentOverhead

// NewBlobItem returns a record of file that has bodySize bytes and then the root.
func NewBlobItem(file *pb.FileVersion, bodySize uint32) *pb.PackItem {
	salt := content.Sum(file.Hash)
	return &pb.PackItem{
		File: file, Extent: &pb.Extent{BlockCount: content.GetBlockCount(file.Size)},
		Record: &pb.BlobRecord{Size: bodySize + RootSize, RootSize: RootSize, LabelSalt: salt[:blob.LabelSaltSize]},
	}
}

// ReserveRecords lays out items of format 2 back to back in a new stripe of a session. The region defaults to Region.
func (d *Driver) ReserveRecords(
	sessionID uint64, purpose pb.SessionPurpose, stripeRegion string, items ...*pb.PackItem,
) (*pb.Stripe, error) {
	stripe := &pb.Stripe{
		FormatVersion: blob.FormatVersion, CollectionId: items[0].File.CollectionId, Region: cmp.Or(stripeRegion, Region),
	}
	rules, err := d.LoadRules(stripe.CollectionId)
	if err != nil {
		return nil, err
	}
	command := &pb.ReserveStripesCommand{
		Stripes: []*pb.Stripe{stripe}, Purpose: purpose, RegionVersion: rules.Version, Paths: &pb.PathRange{},
	}
	for _, item := range items {
		item.Extent.Offset = stripe.PayloadSize
		stripe.PayloadSize += uint64(item.Record.Size)
		region.ExtendRange(command.Paths, item.File.Path)
	}
	table, err := keyspace.LoadSiteTable(d.Reader)
	if err != nil {
		return nil, err
	}
	if err := (&placement.Planner{Table: table, Random: d.Random}).PlanReservation(command); err != nil {
		return nil, err
	}
	result, err := d.Execute(&pb.DurabilityCommand{
		SessionId: sessionID, Command: &pb.DurabilityCommand_ReserveStripes{ReserveStripes: command},
	})
	if err != nil {
		return nil, err
	}
	for _, item := range items {
		item.Extent.StripeId = result.Stripes[0].Id
	}
	return result.Stripes[0], nil
}
