package keyholder

import (
	"context"
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/keytable"
	"github.com/fedstore/fedstore/internal/format/threshold"
)

// decideRanges verifies each capsule against the label of the named range, then authorizes that range.
func decideRanges(
	ctx context.Context, authorize authorizeFunc, sharing *threshold.Sharing, check *pb.AuthorizeRequest,
	requests []*pb.RangeCapsuleRequest,
) ([]decision, error) {
	capsules := make([]threshold.LabelledCapsule, len(requests))
	for i, request := range requests {
		capsules[i] = threshold.LabelledCapsule{Capsule: request.GetCapsule(), Label: keytable.AppendLabel(nil, request.GetRange())}
	}
	decisions := make([]decision, len(requests))
	refuse := func(index int, code errcode.Code, problem string) {
		keyRange := requests[index].GetRange()
		decisions[index] = decision{failure: errcode.ToFailure(errcode.New(code, "offsets %d to %d of stripe %d: %s",
			keyRange.GetFirstOffset(), keyRange.GetLastOffset(), keyRange.GetStripeId(), problem))}
	}
	var checkedIndexes []int
	for i, capsule := range sharing.VerifyCapsules(capsules) {
		if decisions[i].capsule = capsule; capsule == nil {
			refuse(i, errcode.Corrupt, "the capsule is damaged or was made for another range")
		} else {
			check.KeyRanges, checkedIndexes = append(check.KeyRanges, requests[i].GetRange()), append(checkedIndexes, i)
		}
	}
	if len(checkedIndexes) == 0 {
		return decisions, nil
	}
	response, err := authorize(ctx, check)
	if err != nil {
		return nil, err
	}
	for position, i := range checkedIndexes {
		if _, isPermitted := slices.BinarySearch(response.GetPermittedKeyRanges(), uint32(position)); !isPermitted {
			refuse(i, errcode.Denied, "the reader lacks access to one of their records")
		}
	}
	return decisions, nil
}
