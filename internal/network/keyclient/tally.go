package keyclient

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/format/threshold"
)

// tally holds the answers about one item.
type tally struct {
	// groups has one element unless holders name different capsules for a stripe.
	groups       []partialGroup
	refusalCount int
	refusal      error
}

// partialGroup holds the partials of one capsule, in order of arrival.
type partialGroup struct {
	capsule      []byte
	shareIndexes []uint32
	partials     [][]byte
}

func (t *tally) addPartial(capsule []byte, shareIndex uint32, partial []byte) {
	index := slices.IndexFunc(t.groups, func(group partialGroup) bool { return bytes.Equal(group.capsule, capsule) })
	if index < 0 {
		index, t.groups = len(t.groups), append(t.groups, partialGroup{capsule: capsule})
	}
	group := &t.groups[index]
	group.shareIndexes, group.partials = append(group.shareIndexes, shareIndex), append(group.partials, partial)
}

func (t *tally) getLargestGroup() (largest partialGroup) {
	for _, group := range t.groups {
		if len(group.partials) > len(largest.partials) {
			largest = group
		}
	}
	return largest
}

// quorumWork is the items that one set of holders opens. A round usually has one.
type quorumWork struct {
	shareIndexes []uint32
	items        []*item
	openings     []threshold.Opening
}

// combineAnswers finishes the items of a round that collectAnswers has decided, except those that
// it returns: their combination failed, and a round with proofs must find the wrong partial.
func (r *round) combineAnswers() (failed []*item, err error) {
	var works []*quorumWork
	for i, item := range r.items {
		group := r.tallies[i].getLargestGroup()
		if len(group.partials) < r.threshold {
			item.err = r.tallies[i].refusal
			continue
		}
		shareIndexes := group.shareIndexes[:r.threshold]
		index := slices.IndexFunc(works, func(work *quorumWork) bool { return slices.Equal(work.shareIndexes, shareIndexes) })
		if index < 0 {
			index, works = len(works), append(works, &quorumWork{shareIndexes: shareIndexes})
		}
		works[index].items = append(works[index].items, item)
		works[index].openings = append(works[index].openings, threshold.Opening{
			LabelledCapsule: threshold.LabelledCapsule{Capsule: group.capsule, Label: item.label},
			Partials:        group.partials[:r.threshold],
		})
	}
	for _, work := range works {
		combiner, err := r.sharing.NewCombiner(work.shareIndexes)
		if err != nil {
			return nil, fmt.Errorf("key epoch %d: %w", r.epoch.GetEpoch(), err)
		}
		for i, secret := range combiner.Combine(work.openings) {
			switch item := work.items[i]; {
			case secret != nil:
				item.secret = secret
			case r.request.GetProve():
				item.err = errcode.New(errcode.Corrupt, "key capsule in stripe %d does not open with verified partials", max(item.stripeID, item.file.GetStripeId()))
			default:
				failed = append(failed, item)
			}
		}
	}
	return failed, nil
}
