package placement

import (
	"cmp"
	"slices"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// A planner does not see the reservations that other replicas have proposed and the log has not yet
// delivered, so concurrent writers all choose the sites that are emptiest in one view. A reservation
// therefore lists alternative sites, and the state machine, which sees every earlier reservation,
// makes the final choice.

const (
	// maxAlternativeCount bounds the alternatives of one reservation, to about 120 KiB.
	maxAlternativeCount = 1024
	// minBalancedPayloadSize is the smallest stripe that gets alternatives. They add 120 bytes a site
	// to the log, and a smaller group occupies a link of 1 Gbit/s for under 20 ms.
	minBalancedPayloadSize = 16 << 20
)

// PlanReservation applies PlanStripe to each stripe of command, and adds their alternatives.
func (p *Planner) PlanReservation(command *pb.ReserveStripesCommand) error {
	for _, stripe := range command.Stripes {
		choice, err := p.planStripe(stripe)
		if err != nil {
			return err
		}
		alternatives := &pb.GroupAlternatives{}
		for _, candidate := range choice.unselected[:min(len(choice.unselected), maxAlternativeCount/len(command.Stripes))] {
			if stripe.PayloadSize >= minBalancedPayloadSize && candidate.penalty == 0 && candidate.delaySeconds == 0 &&
				candidate.score < restingScore {
				alternatives.Groups = append(alternatives.Groups, p.planGroup(candidate, choice))
			}
		}
		command.Alternatives = append(command.Alternatives, alternatives)
	}
	return nil
}

// spreadScores serves the stripes without alternatives. It adds as much noise as the reservations that Table lacks could
// change a site's fill, if every core has as many pending as this one.
func (p *Planner) spreadScores(candidates []candidate, groupBytes uint64) {
	if p.PendingCount == 0 {
		return
	}
	var pledgeBytes float64
	for _, current := range candidates {
		pledgeBytes += float64(current.site.PledgeBytes)
	}
	unseenBytes := float64(p.PendingCount*len(p.Table.Sites)) * float64(groupBytes)
	amplitude := min(unseenBytes*float64(len(candidates))/pledgeBytes, maxFillGap/2)
	for i := range candidates {
		candidates[i].score += p.Random.Float64() * amplitude
	}
}

// SelectEmptiestGroups returns the groups of stripe, with those at the fullest sites replaced by
// alternatives at emptier sites that can take them. The result must still pass ReserveStripe.
func SelectEmptiestGroups(table *Table, stripe *pb.Stripe, alternatives []*pb.Group) []*pb.Group {
	fragmentBytes, err := GetFragmentBytes(stripe)
	if err != nil || len(stripe.Groups) == 0 {
		return stripe.Groups
	}
	// One division of integers rounds identically on every replica.
	getUse := func(group *pb.Group) float64 {
		site := table.GetSite(group.GetSite())
		return float64(site.GetUsedBytes()+GetGroupBytes(group, fragmentBytes)) / float64(max(site.GetPledgeBytes(), 1))
	}
	compareUse := func(a, b *pb.Group) int { return cmp.Compare(getUse(a), getUse(b)) }
	groups := slices.Clone(stripe.Groups)
	for _, alternative := range slices.SortedStableFunc(slices.Values(alternatives), compareUse) {
		fullest := slices.MaxFunc(groups, compareUse)
		if compareUse(alternative, fullest) >= 0 {
			break
		}
		if validateGroup(stripe, groupPlacement{group: alternative}, table, true) == nil && checkGroupCapacity(table, alternative, fragmentBytes) == nil {
			groups[slices.Index(groups, fullest)] = alternative
		}
	}
	return groups
}
