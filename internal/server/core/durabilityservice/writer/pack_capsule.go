package writer

import (
	"context"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/pack"
	"github.com/fedstore/fedstore/internal/format/threshold"
)

// VerifyPackCapsule returns errcode.Invalid unless the holders would accept capsule for stripe. Its
// seed yields the key of every record.
func (s *Service) VerifyPackCapsule(ctx context.Context, stripe *pb.Stripe, capsule []byte) error {
	key, err := s.health.GetKey(ctx, stripe.KeyId)
	if err != nil {
		return err
	}
	sharing, err := threshold.ParseSharing(key)
	if err != nil {
		return err
	}
	labelled := threshold.LabelledCapsule{Capsule: capsule, Label: pack.AppendPackLabel(nil, stripe.Id)}
	if sharing.VerifyCapsules([]threshold.LabelledCapsule{labelled})[0] == nil {
		return errcode.New(errcode.Invalid,
			"pack_capsule is damaged, or was not made for stripe %d under federation key %d",
			stripe.Id, stripe.KeyId)
	}
	return nil
}
