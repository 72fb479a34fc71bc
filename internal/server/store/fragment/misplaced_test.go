package fragment

import (
	"testing"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/stretchr/testify/require"
)

func TestPartialGroupYieldsOnlyToAFeasibleRepair(t *testing.T) {
	for name, change := range map[string]func(*View){
		"":                 func(*View) {},
		"no repair":        func(view *View) { view.Pending = nil },
		"of another group": func(view *View) { view.Pending.GroupIndex = 1 },
		"too few sources":  func(view *View) { view.Stripe.Groups[2].Unavailable = true },
		"after a restore":  func(view *View) { view.restores = []*pb.MetadataRestore{{}} },
	} {
		view := &View{
			Pending: &pb.GroupPlacement{},
			Stripe:  &pb.Stripe{Layout: &pb.Layout{DataGroupCount: 2}, Groups: []*pb.Group{{}, {}, {}, {Damaged: true}}},
		}
		change(view)
		require.Equal(t, name == "", view.HasFeasibleRepair(0), name)
	}
}
