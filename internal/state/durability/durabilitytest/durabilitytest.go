// Package durabilitytest drives the durability state machine for tests and benchmarks, without
// stores or fragment bytes.
package durabilitytest

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/kv/kvtest"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/format/erasure"
	"github.com/fedstore/fedstore/internal/format/pack"
	"github.com/fedstore/fedstore/internal/format/threshold"
	"github.com/fedstore/fedstore/internal/state/durability"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// The region, store name and publisher of everything that a Driver creates.
const (
	Region      = "valley"
	StoreName   = "store"
	PublisherID = 1
)

// Driver sends commands to one durability group.
type Driver struct {
	// Reader observes a command once Propose has returned.
	Reader  kv.Reader
	Propose func(command []byte) (result []byte, err error)
	Random  *rand.Rand
	// Registry is the last one that SyncSites copied.
	Registry *pb.SiteRegistry
}

// NewDriver returns a driver of the group behind reader and propose.
func NewDriver(reader kv.Reader, propose func(command []byte) ([]byte, error)) *Driver {
	return &Driver{Reader: reader, Propose: propose, Random: rand.New(rand.NewPCG(1, 2)), Registry: &pb.SiteRegistry{}}
}

// Apply is durability.Apply within the limits of kvtest.LimitWork.
func Apply(tx kv.Writer, entry kv.LogEntry) ([]byte, error) {
	return kvtest.LimitWork(durability.Apply)(tx, entry)
}

// NewMemoryDriver returns a driver that applies commands to state directly, one second apart.
func NewMemoryDriver(state kv.Writer) *Driver {
	var logIndex uint64
	return NewDriver(state, func(command []byte) ([]byte, error) {
		logIndex++
		return Apply(state, kv.LogEntry{Index: logIndex, TimeNanos: int64(logIndex) * 1e9, Command: command})
	})
}

// Execute applies command, as PublisherID unless it names another publisher.
func (d *Driver) Execute(command *pb.DurabilityCommand) (*pb.DurabilityResult, error) {
	if command.PublisherId == 0 {
		command.PublisherId = PublisherID
	}
	encoded, err := proto.Marshal(command)
	if err != nil {
		return nil, err
	}
	value, err := d.Propose(encoded)
	if err != nil {
		return nil, err
	}
	result := &pb.DurabilityResult{}
	return result, proto.Unmarshal(value, result)
}

// SyncSites copies Registry under a new version.
func (d *Driver) SyncSites() error {
	d.Registry.Version++
	_, err := d.Execute(contentstate.NewSyncSitesCommand(d.Registry))
	return err
}

// AddSites adds sites named site01, site02, … in Region, each with one store of diskCount disks and a pledge of 1 EiB.
func (d *Driver) AddSites(siteCount, diskCount int) error {
	for range siteCount {
		siteID := len(d.Registry.Sites) + 1
		site := &pb.Site{Id: uint32(siteID), Name: fmt.Sprintf("site%02d", siteID), Regions: []string{Region}, PledgeBytes: 1 << 60}
		d.Registry.Sites = append(d.Registry.Sites, site)
		if err := d.SyncSites(); err != nil {
			return err
		}
		store := &pb.StorageStore{Name: StoreName, Address: site.Name + ".invalid:7402"}
		diskIDs := rand.NewPCG(uint64(siteID), 0) // of 53 bits, like those of real disks
		for range diskCount {
			store.Disks = append(store.Disks, &pb.StorageDisk{Id: diskIDs.Uint64() >> 11, CapacityBytes: 1 << 56})
		}
		if err := d.UpdateStore(site.Name, store); err != nil {
			return err
		}
	}
	return nil
}

// UpdateStore registers or updates a store.
func (d *Driver) UpdateStore(site string, store *pb.StorageStore) error {
	_, err := d.Execute(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_UpdateStore{UpdateStore: &pb.UpdateStoreCommand{Site: site, Store: store}}})
	return err
}

// PlanReservation plans one stripe per payload size from the state in reader, which may be stale.
func (d *Driver) PlanReservation(reader kv.Reader, sessionID, collectionID uint64, payloadSizes ...uint64) (*pb.DurabilityCommand, error) {
	table, err := keyspace.LoadSiteTable(reader)
	if err != nil {
		return nil, err
	}
	planner, command := placement.Planner{Table: table, Random: d.Random}, &pb.ReserveStripesCommand{}
	for _, payloadSize := range payloadSizes {
		stripe := &pb.Stripe{FormatVersion: erasure.FormatVersion, CollectionId: collectionID, Region: Region, PayloadSize: payloadSize}
		command.Stripes = append(command.Stripes, stripe)
	}
	if err := planner.PlanReservation(command); err != nil {
		return nil, err
	}
	return &pb.DurabilityCommand{SessionId: sessionID, Command: &pb.DurabilityCommand_ReserveStripes{ReserveStripes: command}}, nil
}

// ReserveStripe reserves one stripe.
func (d *Driver) ReserveStripe(sessionID, collectionID, payloadSize uint64) (*pb.Stripe, error) {
	command, err := d.PlanReservation(d.Reader, sessionID, collectionID, payloadSize)
	if err != nil {
		return nil, err
	}
	result, err := d.Execute(command)
	if err != nil {
		return nil, err
	}
	return result.Stripes[0], nil
}

// EndSession ends a session.
func (d *Driver) EndSession(sessionID uint64) error {
	_, err := d.Execute(&pb.DurabilityCommand{SessionId: sessionID, Command: &pb.DurabilityCommand_EndSession{EndSession: &pb.EndSessionCommand{}}})
	return err
}

// SaveFiles commits one stripe that holds files, which belong to one collection, and returns it.
func (d *Driver) SaveFiles(files ...*pb.FileVersion) (*pb.Stripe, error) {
	items, payloadSize := NewItems(files...)
	stripe, err := d.ReserveStripe(d.Random.Uint64()|1, files[0].CollectionId, payloadSize)
	if err != nil {
		return nil, err
	}
	if _, err := d.Execute(NewCommitCommand(stripe, items)); err != nil {
		return nil, err
	}
	if err := d.EndSession(stripe.SessionId); err != nil {
		return nil, err
	}
	return stripestate.GetStripe(d.Reader, stripe.Id)
}

// NewItems lays out whole files back to back.
func NewItems(files ...*pb.FileVersion) (items []*pb.PackItem, payloadSize uint64) {
	for _, file := range files {
		blockCount := content.GetBlockCount(file.Size)
		items = append(items, &pb.PackItem{File: file, Extent: &pb.Extent{Offset: payloadSize, BlockCount: blockCount}})
		payloadSize += pack.GetRecordSize(file.Size, 0, blockCount)
	}
	return items, payloadSize
}

// NewAcknowledgement returns an unsigned acknowledgement of group, with hashes that depend only on
// the stripe and the position.
func NewAcknowledgement(stripeID uint64, groupIndex int, group *pb.Group) *pb.GroupAcknowledgement {
	acknowledgement := &pb.GroupAcknowledgement{StripeId: stripeID, GroupIndex: uint32(groupIndex), Generation: group.Generation}
	for fragmentIndex, fragment := range group.Fragments {
		hash := content.Sum(binary.BigEndian.AppendUint64([]byte{byte(groupIndex), byte(fragmentIndex)}, stripeID))
		acknowledgement.Fragments = append(acknowledgement.Fragments, &pb.Fragment{DiskId: fragment.DiskId, Hash: hash[:]})
	}
	return acknowledgement
}

// NewCommitCommand returns the commit of a reserved stripe with every group acknowledged.
func NewCommitCommand(stripe *pb.Stripe, items []*pb.PackItem) *pb.DurabilityCommand {
	capsule := make([]byte, threshold.CapsuleSize)
	_, _ = rand.NewChaCha8(content.Sum(binary.BigEndian.AppendUint64(nil, stripe.Id))).Read(capsule)
	command := &pb.CommitStripeCommand{
		StripeId: stripe.Id, PackCapsule: capsule, Items: stripestate.EncodeItems(stripe.CollectionId, items),
		LabelSalts: stripestate.ListLabelSalts(items),
	}
	for groupIndex, group := range stripe.Groups {
		acknowledgement := NewAcknowledgement(stripe.Id, groupIndex, group)
		command.Acknowledgements = append(command.Acknowledgements, acknowledgement)
		for _, fragment := range acknowledgement.Fragments {
			command.FragmentHashes = append(command.FragmentHashes, fragment.Hash)
		}
	}
	return &pb.DurabilityCommand{SessionId: stripe.SessionId, Command: &pb.DurabilityCommand_CommitStripe{CommitStripe: command}}
}
