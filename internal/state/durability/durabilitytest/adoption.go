package durabilitytest

import (
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
)

// DrawAdoptionStep returns a random report of damage, repair or adoption for a group of a committed
// stripe. The command may be illegal.
func (d *Driver) DrawAdoptionStep(stripeID uint64) (*pb.DurabilityCommand, error) {
	stripe, err := stripestate.GetStripe(d.Reader, stripeID)
	if err != nil {
		return nil, err
	}
	table, err := keyspace.LoadSiteTable(d.Reader)
	if err != nil {
		return nil, err
	}
	groupIndex := d.Random.Uint32N(uint32(len(stripe.Groups)))
	current, site := stripe.Groups[groupIndex], table.Sites[d.Random.IntN(len(table.Sites))]
	store := site.Stores[0]
	target := &pb.Group{Site: site.Name, Store: store.Name, Generation: current.Generation}
	request := &pb.AdoptGroupRequest{StripeId: stripeID, GroupIndex: groupIndex, Generation: current.Generation}
	for _, diskIndex := range d.Random.Perm(len(store.Disks))[:len(current.Fragments)] {
		diskID := store.Disks[diskIndex].Id
		target.Fragments = append(target.Fragments, &pb.Fragment{DiskId: diskID})
		if d.Random.IntN(5) == 0 {
			diskID = 0
		}
		request.DiskIds = append(request.DiskIds, diskID)
	}
	switch d.Random.IntN(4) {
	case 0:
		return &pb.DurabilityCommand{Command: &pb.DurabilityCommand_ReportDamage{ReportDamage: &pb.ReportDamageCommand{
			Site: current.Site, Store: current.Store,
			Groups: []*pb.DamagedGroup{{StripeId: stripeID, GroupIndex: groupIndex, Generation: current.Generation}},
		}}}, nil
	case 1:
		proposal := &pb.RepairProposal{
			StripeId: stripeID, Placements: []*pb.GroupPlacement{{GroupIndex: groupIndex, Group: target}},
		}
		return &pb.DurabilityCommand{Command: &pb.DurabilityCommand_ReserveRepairs{
			ReserveRepairs: &pb.ReserveRepairsCommand{Proposals: []*pb.RepairProposal{proposal}},
		}}, nil
	default:
		return &pb.DurabilityCommand{Command: &pb.DurabilityCommand_AdoptGroup{
			AdoptGroup: &pb.AdoptGroupCommand{Site: site.Name, Store: store.Name, Group: request},
		}}, nil
	}
}
